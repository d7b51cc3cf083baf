# Storage engine

## Problem

Four replicas together have 70 µs of CPU for a payment, including the journal and the network, and
250 bytes each on disk. A payment needs one record of about 170 bytes, one entry in the key index,
and one lookup of a new key on the leader. An earlier measurement put a RocksDB put with compaction
at 11 µs, so two puts on four replicas would have exceeded the whole budget.

## Options

`StorageBenchmark` fills one replica to 25 million payments, its share of 300 million, with
incompressible records and a checkpoint every 100,000. It reports five steps; the table gives their
mean and range. Write cost is the CPU time of the whole process, compaction included. Each pair ran
once, side by side, on an 8-core virtual machine. Other work shared that machine during pair 2.

| Pair | Layout | Write, µs | Lookup of a new key, µs | 4 writes + 1 lookup, µs | Bytes |
| --- | --- | --- | --- | --- | --- |
| 1 | One row a record, unsorted index batch, leveled | 14.5 (11.3 to 16.8) | 3.7 (2.9 to 5.1) | 62 | 211 |
| 1 | **32 records a row, sorted index batch, universal** | 5.6 (4.3 to 7.6) | 6.1 (3.8 to 8.3) | 29 | 197 |
| 2 | 32 records a row, sorted index batch, leveled | 7.6 (5.2 to 9.2) | 4.0 (3.2 to 4.6) | 34 | 197 |
| 2 | **32 records a row, sorted index batch, universal** | 6.3 (4.4 to 7.9) | 6.4 (3.5 to 9.3) | 31 | 197 |

Packing and sorting together halve the cost; they were not measured apart. Universal compaction saves
about 1.3 µs a write and costs about 2.4 µs a lookup, because there are more runs to probe. It wins
narrowly, and only because there are four writes to each lookup. The lookup is on the leader's loop,
so leveled is the better choice if that loop becomes the limit.

With the chosen layout in pair 1, the heap stayed at 10 MB, and the lookup of an old key and its
record took 87 µs at p99 at the end. The files fitted in the page cache. In a real cluster, about
950,000 payments over 40,000 merchants took about 150 bytes each a replica, since real records
compress.

**The cost is not flat.** From the first step to the last, a write rose from 4.3 to 7.6 µs and a
lookup from 3.8 to 7.5 µs. That is about 17 µs a payment for the cluster.

## Records were rewritten up to 25 times

Records have sequential keys, so compaction looked free: files should only move between levels. But
payments finish out of order, so every flush overlaps the newest file, and each compaction of four
flushes rewrote that file, of up to 128 MiB. The slower the shard, the worse the ratio. The bytes and
compaction time below are from RocksDB's event log, for 170-byte records. Each pair ran once, side by
side, on an 8-core virtual machine.

| Payments a checkpoint; in all | 128 MiB files, 4 flushes | **16 MiB files, 16 flushes** |
| --- | --- | --- |
| 100,000; 25 million | 740 bytes written, 2.3 µs | 356 bytes, 0.8 µs |
| 10,000, as at 12,000/s; 15 million | 1,367 bytes, 4.6 µs | 409 bytes, 1.0 µs |
| 500; 1.5 million | 4,211 bytes, 10.5 µs | 1,015 bytes, 2.4 µs |
| The whole write at 10,000, mean of five steps | 10.9 µs | 7.2 µs |

32 MiB and 8 flushes gave 566 bytes at 10,000. The price is more files: about 60 for each GB of records.

The `entries` table got the same file size, and 8 flushes, after a [large ledger](scale-out.md#a-large-ledger)
showed it to be the next largest writer.

The index was the suspect, and did not respond to tuning. At 10,000 a checkpoint it wrote 107 to 130
bytes a payment in 2.3 to 3.2 µs, with 10 or 16 runs, size ratios of 1, 20 or 100, and merge widths of
2 to 4.

## An own key index

At 120,000/s the lookup of new keys was 10% of an active store's CPU time, and the index's compaction grew with
the ledger and had not responded to tuning. RocksDB spends its time on generality: JNI, a memtable, variable-length
keys, sequence numbers, and a table reader for each run. The index needs none of that, since its entries have 16 bytes
and are never changed or deleted. It is now [sorted files](../docs/storage.md#key-index) with Bloom filters.

Each pair ran once on an 8-core virtual machine. The second ran side by side.

| CPU µs a payment | RocksDB | Sorted files |
| --- | --- | --- |
| `StorageBenchmark`, whole write, five steps to 25 million | 4.3, 4.3, 5.3, 4.0, 7.0 | 3.0, 2.9, 2.6, 2.6, 2.4 |
| The same, lookup of a new key | 3.7, 3.2, 3.6, 6.1, 5.6 | 1.2, 1.5, 1.5, 1.3, 3.0 |
| `PaymentShardBenchmark`, 20 million at 10,000/s: the leader's loop | 11.1 | 6.0 |
| Its lookups, by profile | 4.5 | 0.9 |
| A follower's loop | 4.9 | 4.0 |
| Each replica's background threads | 8.0 | 5.7 |
| A leader and three followers | 58 | 41 |
| Bytes on disk | 171 | 167 |

The follower's loop does the same work in both, so its 0.9 µs is noise or less contention for the cache. Merging costs
0.55 µs a payment a replica, of which 0.2 is setting filter bits.

Rejected without being built:

- One filter in front of RocksDB saves the lookup but no compaction, and must be rebuilt as it fills.
- Memory-mapped runs: a page fault in Java code delays a safepoint, and so stalls every loop.
- A manifest for the runs: file names and one number in the checkpoint header already determine the live ones.

The change moved the byte that a test overwrites in RocksDB's manifest onto a record length, and the test failed.
RocksDB took that for an interrupted write, and opened an earlier checkpoint without an error. Replication copes with
an old disk, but nobody would have learnt of the damage. The file `COMMITTED` now reveals it.

The same test later hung for 99 minutes inside RocksDB 11.14's open call. One flipped bit had turned a manifest record's
type from 1 into 5, a type of recycled logs, and the reader looped on it. A store would have spun at start-up instead of
rebuilding the replica. The manifest's record types are now checked first.

## Options that gained too little

After the index, a replica's compactions cost about 1.0 µs for `records`, which stays flat, and 0.5 to 1.5 µs for
`entries`, which rises and then levels off. The guess was that listing pages cause that, so that a column family of
their own would cure it. But tiered compaction of the whole table, which hardly rewrites old pages, saved at most 0.3 µs.
The cost is the accounts, whose newest pages fill during the first 20 million payments, and whose number is bounded.

`PaymentShardBenchmark`, three variants side by side on an 8-core virtual machine, one run each. The first two groups
are 20 million payments at 5,000/s, and the third is 12 million at 10,000/s. `entries` is for the last quarter.

| Variant | `entries`: bytes written, compaction µs | A replica's background µs | Disk bytes |
| --- | --- | --- | --- |
| Unchanged | 202, 1.5 | 6.5 | 167 |
| Universal compaction for `entries`; no compression in level 0 | 221, 1.2 | 6.2 | 170 |
| Base level of 128 MiB, 16 flushes, files split by prefix, 16 KiB blocks | 186, 1.2 | 6.1 | 166 |
| Unchanged | 199, 1.4 | 6.5 | 168 |
| Base level of 128 MiB and 16 flushes alone | 199, 1.4 | 6.6 | 169 |
| A checkpoint every 30 s or 32 MiB | 128, 0.9 | 6.7 | 167 |
| Unchanged | 142, 0.9 | 5.4 | 167 |
| No compression for `entries` | 318, 1.0 | 5.3 | 171 |
| No compression at all | 318, 1.2 | 4.7 | 194 |

None was adopted. Rarer checkpoints doubled the collector's time. The 16 KiB blocks doubled the time of a list page.
Dropping LZ4 saves 0.7 µs a replica, but takes 16% more disk for ever.

## Replicas compacted together

All replicas grow at the same rate, so they reached the same thresholds at the same moment. At 120,000/s on one 32-core
machine, the 24 replicas took over four cores for 15 s, about 150 s into a run, and p99 rose to 800 ms with refusals.
Each database now draws its thresholds between 0.5 and 1.5 times the old ones (the merge ratio's mean went from 2 to 2.5),
and a store runs one compaction at a time instead of five. One thread is enough for about 400,000 writes a second.
RocksDB's rate limiter was not used: a fixed rate would also slow flushes, and stall a store that outgrows it.

## Scrub

The scrub verifies whole files, not rows: that needs no snapshot, no decompression and no lock on a database. It
alerts and marks the replica, but does not halt the store as a failed read does. Halting would discard a replica for
one cold block at a random time, possibly while it is the last copy.

## Not built

Append-only record files would save the memtable and one rewrite, about 1.5 µs a replica. They would need their own
block index, compression and handling of late records. RocksDB's blob files would need one file for each checkpoint,
which is 3 million in 13 months.

## Wrong guesses

- The check for a duplicate record walked the block's headers, which looked free. It was a cache miss
  for each record. A bit mask took the loop's share of a write from about 1.4 to 0.65 µs, although
  the two figures come from different machines.
- A checkpoint every 10 s seemed to bound memory. It does not while a replica catches up, so
  checkpoints also start at 32 MiB.

## Snapshots carry rows

Sending RocksDB's files would be cheaper, but would copy a damaged block to the new replica, and
verifying the files first delays the first chunk by a full read. Iterating verifies each block as it
goes. Packed records make it cheap enough: one row for 32 payments, and one index row for each.
