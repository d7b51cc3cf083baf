# Batching in the replicas

## Problem

At 24,000 payments/s from pools, the stores took 127 to 156 µs a payment and the log replicas 21 to 26. The target for all nodes is 120.
At 3,000/s on another machine, with as many rounds, they still used 1.7 cores without their compilers, so roughly 40% of that cost is
fixed. A log replica woke 3.7 times and synced about 2.3 times for each round of 4 ms. Sockets, TLS, wake-ups and fsyncs were over two
thirds of its time, and building and parsing its messages an eighth.

## Method

`lantern bench throughput --client pooled --ingress edges --check responses --rate 24000 --warm-up 50` on an otherwise idle 32-core virtual
machine (AMD EPYC), with under 0.4% of the time stolen. Commits 8fe8125e and 6cb02ce8 read switches from a file, so the same processes served
every variant. A row is one window of 8 s, in the order of measurement, with CPU time from `schedstat`. The ledger was not checked.

**All costs fall by about a tenth during a run,** while compilation and the first reads of accounts end. So only neighboring rows, or
alternating ones, can be compared, and a difference of 3 µs means nothing. In both runs some stores had other JVM options than the rest.

## Each change by itself

| Change; each includes those above | Stores a, b µs | Log replicas µs | p50, p99 ms |
| --- | --- | --- | --- |
| None | 94, 62 | 28 | 145, 172 |
| One request to the journal for each poll, and one task for its callbacks | 88, 53 | 28 | 143, 169 |
| One evaluation of a leader's quorums for each poll | 84, 52 | 26 | 141, 152 |
| A filter in front of the marks of invalid keys | 79, 51 | 26 | 142, 153 |
| None again, a minute later | 87, 52 | 24 | 141, 151 |

The last row shows the drift. After it, the three changes together are worth about 10 µs at site a, and between 0 and 10 at site b.

- **Syncs.** The writer woke at the first shard's append, and the appends of the same poll needed a second fsync.
- **Invalid keys.** Each new key cost a read from RocksDB, 4% of an active store. The filter belongs to the leader, and is loaded 1,000 marks
  at a time, since reading a million at the start of a term would stall a takeover. Until it is loaded, every key is read.
- **The optimizing compiler in log replicas.** Side by side, one took 7 µs with it and the other 11 without. It had been rejected at a
  difference of 2 to 3 µs.

### One prompt standby

A grant waits for one standby member, and an outcome commits through the log replicas. So nothing waits for the second standby store, and it
now gets a busy shard's entries every 16 ms. The first replica of each site is its preferred leader, so each standby store gets prompt rounds from one
active store, in place of two. The second run alternated:

| Second standby | Stores a, b µs | p50, p99 ms |
| --- | --- | --- |
| Prompt | 95, 62 | 143, 173 |
| Deferred | 87, 53 | 143, 172 |
| Prompt | 84, 59 | 144, 174 |
| Deferred | 80, 48 | 140, 153 |
| Prompt | 76, 50 | 140, 151 |
| Deferred | 71, 44 | 140, 150 |

Against the mean of its neighbors, that is about 1 µs at site a and 7 at site b. The price is that a grant no longer takes the faster of two disks. A stall
of the first standby delays grants by up to 17 ms, until the next tick finds a member over 8 ms late and ends the deferral. The benchmark's disks have no
long tail, so that price is shown only in `DeferredStandbysTest`.

### Not timed by themselves

Intents share the strings of their acquirer and currency, which removes four objects from each result's chain of cache misses. An intent is
built once in place of twice. The leaders of a loop send their heartbeats on the same ticks.

## Rejected

| Polls of the replicas' loops, at multiples of a period that divides the round's | Stores a, b µs | Log replicas µs | p50, p99 ms |
| --- | --- | --- | --- |
| On every event | 79, 51 | 26 | 142, 153 |
| 2 ms at site a | 73, 48 | 28 | 146, 159 |
| 1 ms everywhere | 79, 49 | 25 | 144, 154 |
| 4 ms at site a | 70, 53 | 20 | 152, 166 |
| 2 ms at site a, and 4 ms elsewhere | 78, 47 | 17 | 149, 161 |
| 2 ms everywhere | 76, 54 | 18 | 146, 157 |

- **Polling on the rounds' clock** (`ClockedIoHandler` in 8fe8125e). The guess was 35 µs, because a request waits for the next round anyway. It saved about 10,
  and the acknowledgements' wait cost 4 ms, of which the target for p99 leaves none. Longer rounds offer the same trade without new code.
- **Applying every 250 ms** in place of 50: 76 and 49 µs against 76 and 54, and at 120,000/s 48 and 26 against 48 and 24.
- **The parallel collector** took one standby store's loops from 5 to 4 µs at 120,000/s. A full collection would look like a failure.
- **One message for a loop's appends** was not built. It could remove half of the eighth above, and the messages already share one write.

## The last run

Commit 5a48d21c, with this round's other changes, ran once on a host that withheld time. **Both load runs collapsed, and give no cost.** Whether the host or a
regression caused that is not known.

| Run | Stolen | Result |
| --- | --- | --- |
| 24,000/s from pools | 12% | p99 of 38 s, and 397,132 errors. At its end the stores allocated 27 KB a payment and the log replicas 0.8, if it served the offered rate |
| 120,000/s, multiplexed | 8.5% | p50 of 15 s, 2.8 million errors, and no refusal |
| Idle, a minute after the start | Not recorded | 1.73 cores: 0.5 in the optimizing compilers, and 0.64 in stores and log replicas, with their compilers |
| PostgreSQL 18 with two copies, 60 ms apart, in batches of 500 | Not recorded | 89 to 100 µs a payment at 73,000 to 84,000/s |

An idle cluster's profiles are flat, as [before](idle-cost.md). Log replicas now also compile while they are idle, which took 0.05 cores in that run.

## What stands in the way

Shares of the worker loops, with the JIT's speculation, before the last changes:

| Work | Active store, 24,000/s | Active store, 120,000/s | Standby store, 120,000/s |
| --- | --- | --- | --- |
| Polls, sockets and TLS | 33% | 20% | About 20% |
| Applying entries, with the responses | 31% | 42% | 70% |
| Requests from gateways | 17% | 22% | |
| Building a round's messages | 4% | | |

No method has 5% by itself. The largest are cache misses: the pending intent, the merchant's account, and the record buffer. Applying takes
about 5 µs a replica, of which Protocol Buffers are a third. An apply without objects might save 10 µs of the four replicas' 72 at 120,000/s.
It was not built: it needs a second implementation of the decision, which would have to give the same bytes as the first for every later feature, and
[a partial version](replica-cost.md#what-did-not-help) gained nothing. 35 µs needs a layout of pending operations and accounts that all code shares.
