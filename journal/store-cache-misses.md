# The stores' cache misses and rounds

## Problem

The four replicas of a payment should use 55 µs. [The earlier work](replica-cost.md) left a flat profile.
At 120,000/s on a 32-core machine, 22 s after a minute's warm-up, two undisturbed runs each:

| Threads of all six stores, µs a payment | 7dee7a3 | 0158d65, with this round's features |
| --- | --- | --- |
| Workers, site a | 33.3, 35.0 | 34.1, 34.2 |
| Workers, site b | 17.9, 19.2 | 18.4, 18.6 |
| Journal writers | 5.1, 5.2 | 5.0, 5.0 |
| Storage threads and RocksDB's flushes | 5.3, 5.3 | 5.6, 5.8 |
| Index merges | 1.5, 2.0 | 1.6, 2.0 |
| Collector | 2.4, 2.4 | 2.5, 2.4 |
| The whole processes | 69.2, 72.3 | 71.2, 71.5 |

So the features cost the stores nothing. The first run of each was disturbed: the virtual CPUs waited 1,180 s and 251 s for
the host, p99 was 5.6 and 20 s, and the second served only 36,000/s.

A follower's worker takes 9.2 µs, but applying takes only 3.4 µs in `PaymentShardBenchmark`. Profiles of a
sandbox at 8,000 payments/s a shard, kernel included, showed two causes:

- **Applying takes about 5.5 µs there**, and its samples are on the first load of cold memory: the pending intent, the
  account, the record's block and the table of new keys. A leader and a follower together allocate 11 KB a payment, which
  replaces a core's 1 MB cache every 90 payments.
- **The rest is a fixed cost of each round**, about 80 µs on a follower's worker: a wake-up, a read, TLS, waking the
  journal's writer, a second wake-up and a write. The writer's fsync costs about 150 µs more.

## Cache misses

`PaymentShardBenchmark` with a store's JVM options, 4 million payments at 10,000/s, four versions side by side on a busy
machine. These are two single runs. Each row includes those above it, and all are µs a payment on the loop.

| Change | Leader | Follower |
| --- | --- | --- |
| Before | 6.25, 6.52 | 3.31, 3.43 |
| Account updates wait in a queue of 192, and their accounts are fetched together | 6.26 | 3.32 |
| A key lookup first touches its line in every run's filter | 5.87 | 3.23 |
| The intents of an entry's results are fetched together | 5.62, 5.44 | 2.89, 2.81 |
| Records are buffered in arrival order | 5.43 | 2.76 |
| Only a replica that looks keys up has a table of new keys | 5.32 | 2.55 |

The background threads stayed at 4.1 to 4.5 µs. That benchmark has one shard, so its accounts stay in the cache. In a sandbox,
one standby store ran the old version and the other the new one, under the same load:

| Samples of a standby store, as a share of all | Before | After |
| --- | --- | --- |
| Applying | 23.2% of 4,935 | 19.6% of 4,712: a fifth less time |
| Of that, accounts | 6.0% | 5.3% |
| Of that, storing the record | 1.8% | 1.9% |
| Setting the filter's bits, as a share of a merge | 60% | 52% |
| The whole worker, by its CPU time | 10.7 µs | 9.9 µs |

- **The account queue gained little, and the record buffer nothing measurable.** The buffer stays because it no longer allocates
  6 KB for each block whatever its content. The guess for the queue was 1.3 µs a replica; it is about 0.2.
- **Prefetching had [failed before](replica-cost.md#what-did-not-help).** That pass visited each operation and account in turn. The CPU
  overlaps misses only within a few hundred instructions, so each loop now follows one pointer of every chain.
- **An entry is encoded once.** `EntryRange.entries` is declared as bytes, which is the same on the wire. Parsing a received
  message fell from 1.6% of a standby store to 1.2%, and appending it from 1.0% to 0.5%: about 0.2 µs a follower.

## Rounds and fsyncs

A shard with over 15,000 commands a second now sends a round every 4 ms and not every 2. A standby store synced about 1,300 times
a second, and above 5 MB/s now does so at most every 2 ms. [gateway-cost.md](gateway-cost.md#pacing) has the gain of each.

## Not built

Applying a sale without Protocol Buffers objects. They are half of the applying time, so it might save 1.8 µs a replica. It needs a
second implementation of the decision, the postings and the batch digest, and a [partial version](replica-cost.md#what-did-not-help)
gained nothing.
