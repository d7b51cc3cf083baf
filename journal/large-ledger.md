# A large ledger: generating it, checking it, and bounding memory

## Problem

The largest replica ever measured held 4.5 GB, because only the API could create payments. `ledger check` read every record on every replica,
16 hours at 4 billion by extrapolation. Key filters and table indexes took 2.5 bytes of memory a payment, without a bound.

## The generator

| Option | Assessment |
| --- | --- |
| Load through the API | 400 million take 9 hours at peak rate. Not tried |
| Write segments and runs directly | Fastest, but a second writer of every format, which would drift. Not built |
| A real leader with a stand-in journal | Its seals depend on timers and background threads, so two machines would disagree. Not built |
| Apply entries as a follower, and plan seals at fixed sequence numbers | Chosen. A change of the state machine or a format needs no second implementation |

Requests go through the gateway's own decoder, validation and fingerprint, so a replay through the API matches. The card ciphertext is left out: its salt is random.

The first cluster on generated files never elected a leader. Witnesses ignore a replica whose term is above their own, and a new cluster's is 0.
They would also have refused journals with entries and no cluster id. The generator now gives the first witness both.

On a loaded machine, with two shards and four cores, 40 million payments took 199 s, or 10 µs of a shard's thread each, with the daily audits. The rate did not fall with the size.
The profile is flat: no method has over 6%. A shard's thread is the limit, so 12 shards use about 20 cores. A payment took 110 bytes: 79 in segments, 18 in the key index and 13 in tables.

## The incremental check

| Option | Assessment |
| --- | --- |
| Store sums with each seal | Needs no command, but late records are in no segment, so the cost would still grow. It also parses every record on every replica. Not built |
| Keep each merchant's sum at the last check | Exact, but about 10 MB a shard and check, which would have to be replicated. Not built |
| Keep the checkpoint in a file of the operator's | Retention could not rely on it, and it would be wrong after a restore. Not built |
| A replicated checkpoint, with one linear checksum for all merchants | Chosen. About a kilobyte, and the pending sequence numbers |

Every check still compares every balance with the sum of all postings. Only the sums of old records are remembered. What is given up:

- Old records are not read again. Their checksums, the seal's digest, `--from` and `--full` cover that.
- A wrong merchant balance is found, but not named, until `--full`. Two errors cancel only if their 63-bit factors make them.
- A replica that was absent during a check has that check's records compared only through its seals and its balances.

An adoption can add a record below a checkpoint. It deletes those checkpoints and increments a counter, which also rejects a checkpoint that was computed before it.

## The memory budget

| Option | Reads for a new key in a run, at half of the memory |
| --- | --- |
| Drop whole filters | 100% for half of the runs |
| Fold adjacent lines together | 4.6%, computed. Only powers of two |
| Keep the first words of each line | 3.6%, computed. Chosen: eight steps, and no change of format |

`FilterBudgetTest` bounds the measured rates at 5 and 2 words by 2.5% and 21%. The latency of a cluster with shortened filters was not measured.
RocksDB's indexes and filters moved into the block cache, and a shard opens at most 1,024 tables. That was not measured by itself.

## Results

`lantern bench ledger` with `--shards 4 --rate 300 --warm-up 10 --duration 15 --gateways-per-site 1 --store-workers 2 --gateway-workers 1 --check responses`. The largest ledger was generated
beforehand, with 3.2 million payments a day, and ran the same benchmark class. These are single model-run runs on 32 shared cores with a load average of 50 to 88, so **differences of a factor of three are not evidence**.

| Payments | 3.2 million | 13.2 million | 80 million |
| --- | --- | --- | --- |
| One store's files, with two of four shards | 0.18 GiB | 0.68 GiB | 4.1 GiB |
| Added latency, p50 and p99 | 107, 126 ms | 104, 118 ms | **160, 349 ms** |
| An old key through an edge, 30 ms away, p50 and p99 | 38, 58 ms | 47, 99 ms | 41, 65 ms |
| Check of 3.2 million new records, four shards at once | 21 s | 33 s | 29 s |
| Export of 10 minutes, 22,000 rows | 5.2 s | 11.8 s | 4.0 s |
| A store's start, until it is in sync | 6.6 s | **17.3 s** | 6.0 s |
| An empty store, until it is in sync and has every segment | 12 s | 23 s | 60 s |

The check, the export, old keys and the start show no trend with the size. The 17 s and the 349 ms are unexplained. The latter was measured under the highest load, right after the start and
the eviction of the page cache, and fell from 650 ms to 200 ms during the run. So the target of 5% is not shown. A check of two old days of the largest ledger read 6.4 million records in 23 s.
Generating that ledger took 394 s with four shards.

### On an idle machine

`bin/lantern bench ledger --ledger-size N --stores-per-site 4 --check responses --drain-timeout 10` sends 12,000 payments/s to site a, without edges. One run each at c6cf8a9a, on 32 cores, in the order 40 million, 400 million, 1.
With the default three stores a site, the rebuilt store might not have fitted the disk's 80 GB.

| Payments | 1 | 40 million | 400 million |
| --- | --- | --- | --- |
| One store's files, with half of the shards | 0 | 2.2 GiB | 20.4 GiB |
| Added p50 and p99 (target: p99 within 5%) | 106, 114 ms | 107, 116 ms | 109, **135 ms** |
| Stolen during the load | 0.1% | 0.9% | 1.8% |
| Replay of an old key, p50 and p99 | 34, 41 ms | 34, 41 ms | 35, 45 ms |
| `ledger check` of the new records | 6.6 s for 0.7 million | 40 s for 10.7 million | 46 s for 10.7 million |
| Export of 10 minutes, 69,000 rows | 1.7 s, no row | 2.8 s | 3.7 s |
| A store's start, until it is in sync | 4.2 s | 4.0 s | 4.9 s |
| An empty store, until it has every segment | 8.6 s | 13 s | 101 s |

**At 400 million p99 is 18% higher, so the target of 5% is missed in this run.** It also had the most stolen time, and the two causes were not separated. Generating that ledger took 333 s.
The rebuild ended within 0.1 s of the store's being reported in sync at each size, so this benchmark does not show how early a store joins. The hypervisor may have cached the files.

Extrapolated linearly to 12 billion, a copy of the ledger has 1.3 TB without card ciphertext, 0.2 TB of it key index, and its whole key filters need 21 GB.
At the 217 MB/s of the largest rebuild, a whole copy would take 100 minutes.
