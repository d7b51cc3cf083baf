# Sealed segments

## Problem

A replica had to hold and apply all history before it served. A site that had missed two minutes cost 6.2 s of failed checkouts when it
took over, and that grew with the absence. RocksDB also compacted final records, which never change.

## Design

- A **segment** is an immutable file with the final records of up to 16,384 consecutive sequence numbers, or 4 MiB.
- The leader builds the next one and proposes a **seal**: its range, a bitmap of the sequence numbers that were not final, and a digest. Every
  replica then builds the same file from its own hot table, checks the digest, and deletes the range. So any replica can supply any segment.
- A record that becomes final later goes to the general table. Sealing therefore never waits for a pending operation or for settlement.
- The records of older releases are simply unsealed. Sealing them, one segment a second, is the migration, and its progress is in the journal.
- The digest leaves out `encrypted_card` and `details`. Each block's checksum covers them, so a file can be rewritten without them.
- A read of a segment that is not local throws `MissingSegmentException`. It never answers "absent".
- Keys, listings and `PaymentState` stay in the hot state. That departs from the plan, and is why the times below still grow with history.

## Options for the segments

| Option | Assessment |
| --- | --- |
| Each replica writes its own files at each checkpoint | Cheapest: records never enter RocksDB. But only their writer can supply them, a quiet shard gets a tiny file every 10 s, and old data needs a second mechanism. Not built |
| Seal a range only when all of it is final | Needs no bitmap, but one deferred refund holds 2 MB for days, and an acquirer's outage holds every range. Not built |
| Two commands: prepare, then commit the digest | The bitmap makes the first one unnecessary. Not built |
| One command with a bitmap, built from the hot table | Chosen. Each replica also checks its records against the leader's for free |

## Skipping a tail

While the standby is absent, a leader records its writes. Every 2 s or more it offers the log replicas a **delta**: the changed entries, the new keys, the unsealed
records and the image, with the segments sealed meanwhile. A log replica merges deltas of similar size, so a busy account appears about once.

A delta is valid for any state within its range, so replicas need not align their checkpoints, and a gap between deltas is simply copied from the journal.
The election did not change: the skip runs beside it, and to the log it looks like the installation of a snapshot.

Applying cannot stop halfway, and about 100 call sites read records synchronously. The options were:

| Option | Assessment |
| --- | --- |
| Block the loop on a remote read | Stalls the loop's other shards, and cannot be simulated. Not built |
| Commit the needed record first, as planned | The tail has commands of a leader that had every record, and so committed none. Not built |
| On a miss, reload the checkpoint and replay | General, but costs up to 10 s of journal for each miss, and a leader its term. Not built |
| Read each command's payment family before applying; all other commands wait for every segment | Chosen. A read that was not foreseen halts the store, which then waits for every segment |

## Results

All runs were model-run. Unless stated, the machine was shared and heavily loaded.

| Measurement | Result |
| --- | --- |
| `bench incident stale-standby` at 92086b20, on an idle machine with 32 cores and 0.05% stolen | **0.934 s** of failed checkouts, against 6.207 s before and a target of 1.1 s. 396 voided, 1,433 pending, 9,373 late; p99 894 ms. Every shard had a leader 2.6 s after the kill, and every segment after 5.8 s. `verify` passed |
| The only other run of it, with 15.6% stolen | **9.196 s**, and it failed the 30 s limit. Of 110,342 failed checkouts, 77,490 came before the incident, and the generator caused 55,956. Whether the deltas' extra work contributed is unknown |
| Simulator: a tail that takes 45 s to read | 6.5 s until every shard has a leader; 7.3 to 18.5 s with six other seeds. Before, over 30 s |
| The same with 2, 4 and 8 times the tail, by a reviewer | 14.5, 18.3 and 33.3 s. **The time is still linear in the tail** |
| Real processes, 1,000 payments/s in each of 2 shards, 70 s of absence | A delta of 5.1 MB for each shard, 1.9 MB of it unsealed records. Installed within 0.6 s of the reconnection. `verify` passed |
| Migration of 12 million records of 140 bytes in one replica | RocksDB's files fell from 1,749 to 1 MB as segments grew to 1,732 MB. The sampled peak was 28% above the start |
| That replica afterwards, with a warm page cache | It opened in 0.17 s. A random sealed record took 43 µs |
| Stale schedules | 640 passed. Dropping one key in 50 from a delta failed 9 of 12, answering "absent" for a missing segment 6, and applying without the check 1 |

## Wrong guesses

- **That copying and applying were the whole delay.** With the skip done after 0.6 s, the real run still waited 3.4 s for the witnesses: they credited the standby only
  after 3 s of stability. That rule guards against a common fault, which leaves the standby in the in-sync sets. It is now waived for an absent standby and a lost active site.
- **That only payment shards need deltas.** The simulator's stand-in for the system shard had half of the tail. The real system shard now has deltas too.
- **That silence means a dead source.** On a slow disk the journal's copy resumed beside the download, and the two took over 90 s. With probes that are answered from memory it took 45 s.
  Fetching only up to the delta's start, from alternating log replicas, brought it to 6.5 s. Those two were not measured apart.
- **That one log replica's segments suffice.** A reviewer lost approvals in the simulator: one log replica had missed segments, trimmed its journal after the takeover, and the other then lost its disk. They now copy each other's segments. A window remains until that copy ends: closing it needs a delta to be offered only once every in-sync log replica has confirmed its segments.

## Not built

| Part | What stands in the way |
| --- | --- |
| A takeover that is independent of the tail | Keys and listing pages must move into segments, with only filters in the delta. `findIndexEntry` and `scanEntries` must then be able to miss |
| Erasure | Rewrite a segment without fields 7 and 8; its digest stays. Late records, journals, deltas and archives need the same |
| Measurements at 400 million payments | Not run. [A large ledger](large-ledger.md) has the generator, and smaller sizes |
