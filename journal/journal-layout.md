# One write-ahead journal for each node

## Problem

A store hosts about eight shard replicas, and each commit needs an fsync at four stores. Measured
beforehand with fio on the development machine, `fdatasync` of one file takes 0.41 to 0.51 ms when it
appends and 0.16 ms when it overwrites; with eight files at once it takes 1.0 to 1.3 ms.

## Options

| Option | Assessment |
| --- | --- |
| A file for each shard | Trimming is trivial, but 48 files would sync concurrently on the sandbox machine, at up to 1,000 times a second each. Not built. |
| RocksDB's own WAL | Entries must be read back by index for catch-up and truncated on conflict, which a WAL does not offer, and a log replica has no state machine. Not built. |
| One shared journal with a sparse index | One fsync for all shards. Chosen. |

## Decisions inside it

- **Frames.** One group commit is one checksummed frame, and the next is written only after the
  fsync. A power loss can therefore damage only the last frame, and an invalid frame with a valid one
  after it is corruption. A corrupt journal is renamed, never deleted, and the node gets a new disk
  id so that R6 does not count it.
- **Recycled segments** get the faster overwrite without the doubled writes of zero-filling. The
  first design told stale frames from new ones by the segment number. That fails when a crash
  falls between writing a spare file and renaming it, since the number is then used twice, so each
  segment has a random salt.
- **One index point for each 256 KiB**, not for each entry. At average traffic every entry holds one
  command, and a 7-day tail would otherwise need about 140 million points in memory. It is now one for
  each 2 MiB block: see [tail-reads.md](tail-reads.md).
- **Removal waits for the frame that justified it.** The first design removed a segment as soon as no
  shard referred to it. If the reason was a truncation that was not yet durable, a crash would recover
  an uncommitted position as the start of the log, which is taken to be committed. Found by reasoning,
  before any test.

`JournalRecoveryTest` compares the journal with a list model across torn writes and bit flips.
