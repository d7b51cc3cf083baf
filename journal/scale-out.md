# Scaling out, and a large ledger

## Problem

Throughput should grow with the stores, at 85% of linear or better, and stay within 15% of its value
when 300 million payments are stored. Neither had been measured on separate machines.

## The machines

Virtual machines with AMD EPYC cores and 4 GiB a core, joined by user-space tunnels, with a 60 ms
round trip between the sites. The tunnels run on the machines' own cores and cost about as much CPU
as Lantern itself. The hosts stole 3 to 20% of the CPU time, and throttle a machine once the guest
reports about 75% use. Latencies and CPU times are therefore far above those of one large machine,
and only comparisons between these runs mean much.

## What went wrong first

| Attempt, 12 stores and 8 gateways a site | Result |
| --- | --- |
| 2-core stores at the active site | 60,000/s: p50 1.4 s and 885,000 refusals. The stores were at 72% at 60,000/s and at 73% at 100,000/s: the cost was per packet, and the tunnel took most of one core. |
| The same, every loop polling each 5 ms | No gain: the saturated loops already took longer than that |
| 4-core stores at the active site, 100,000/s | p50 279 ms, p99 729 ms, no refusal |
| The same, polling each 3 ms; each 6 ms | p50 205 and p99 391 ms; p50 223 and p99 307 ms. The active stores' CPU fell from 169 to 138 and 121 µs a payment. |

The last three are consecutive 30-second runs on one cluster, so later ones also had warmer code.
Every gateway loop writes to every store in each poll, so packets grow with the product of their
counts. A longer poll period helps where a packet costs as much as it does in these tunnels, and costs
latency everywhere else. It was not adopted.

## A heap that grows under load

Every new cluster collapsed once, 45 to 60 s into its first load, at any rate and any size, and was
then fine at twice that rate. The first guess was the JIT, but compilation had ended 20 s earlier.

The launcher set `AlwaysPreTouch` without an initial heap size, which only the sandbox supplied.
Shenandoah runs its first five collections early, and then lets allocation move into regions that
were never touched. Each page fault went to the host. In the worst run the gateways' loops stayed at
45% CPU while they served a fifth of the load, and the merchants' retries kept the site down.

| Three 8-core gateways, ramp to 62,000/s | Second 64 |
| --- | --- |
| Heap grows on demand | 31,784 refusals a second at one generator of three, p99 5 s, no recovery |
| Heap resident from the start | No refusal, p99 237 ms |

A standby would have met the same stall in its first minute after a takeover. The launcher now makes
the whole heap resident, which also stops Shenandoah from returning idle memory.

## Scaling

Commit feabf65, 24 shards. The active site had 4-core stores (2 workers) and gateways (3 workers); the standby
had 2-core stores (1 worker) and half as many 2-core gateways. Each generator sent to one gateway. A step is
15 s of warm-up and 30 s of measurement; the first step of each cluster, which met the growing heap, is left out.
CPU is the mean use of the machines, tunnels included.

| Stores | Rate | p50, p99 ms | Refusals | CPU %: gateways, active stores, standby stores, generators, simulators |
| --- | --- | --- | --- | --- |
| 3 | 35,000 | 240, 675 | 0 | 69, 53, 70, 33, 23 |
| 3 | 40,000 | 269, 898 | 0 | 72, 54, 71, 31, 24 |
| 3 | **45,000** | 311, 764 | 0 | 75, 53, 71, 38, 22 |
| 3 | 50,000 | 568, 1,644 | 92,268 | 76, 52, 77, 43, 20 |
| 3 | 55,000 | 3,285, 18,797 | 1,298,493 | 78, 49, 71, 58, 20 |
| 6 | 70,000 | 282, 3,068 | 576,800 | 73, 60, 75, 45, 27 |
| 6 | **80,000** | 300, 864 | 0 | 74, 61, 76, 37, 28 |
| 6 | 90,000 | 325, 898 | 424,941 | 77, 59, 76, 44, 27 |
| 6 | 100,000 | 366, 1,102 | 3,006 | 77, 64, 78, 42, 26 |
| 6 | 110,000 | 1,621, 5,636 | 807,643 | 78, 61, 78, 54, 22 |
| 12 | 120,000 | 299, 4,448 | 169,056, and 6,355 failed payments | 73, 61, 60, 38, 36 |
| 12 | 140,000 | 237, 515 | 0 | 72, 63, 70, 38, 41 |
| 12 | **160,000** | 256, 573 | 0 | 75, 62, 69, 39, 41 |
| 12 | 180,000 | 342, 913 | 534,467, at two gateways | 77, 62, 73, 41, 39 |
| 12 | 200,000 | 505, 3,696 | 1,596,708 | 79, 60, 73, 51, 37 |

The limit is not sharp. The second step of the two larger clusters was worse than their third; the stores'
heaps may still have been growing, but that was not checked. At 200,000/s the merchants' retries still got
198,776 payments a second served. The generators' scheduling lag at p99 was 27, 37 and 208 ms at the three clean rates,
for the worst generator, and is included in the latencies.

## A large ledger

The 12-store cluster then took 140,000/s in runs of 280 s. The last two rows follow a restart of the stores
with only the compaction options changed. Compaction and collector are percentages of one core, for each store.

| Million stored | p50, p99 ms | Refusals | Compaction | Standby's collector |
| --- | --- | --- | --- | --- |
| 36 to 76 | 245, 668 | 152,421 | 9 | 5 |
| to 116 | 266, 765 | 194,906 | 17 | 5 |
| to 157 | 275, 834 | 0 | 22 | 8 |
| to 197 | 272, 849 | 46,448 | 21 | 9 |
| to 237 | 310, 1,028 | 119,129 | 26 | 19 |
| to 277 | 302, 942 | 9,275,824 | 29 | 16 |
| to 317 | 290, 1,054 | 1,267,179 | 23 | 14 |
| 336 to 376, small `records` files | 275, 884 | 248,012 | 22 | 12 |
| 387 to 427, small `entries` files too | 283, 845 | 0 | 20 | 14 |

The 9 million refusals were all at one gateway, whose host stole the most CPU time. It never recovered within
that run, and 548,657 payments were unresolved when its generator stopped. That build predates the throttling of
saturated gateways, and no load balancer moved traffic away. The 6,030 pending responses of the last run came with
a second in which one simulator did not answer. A standby gateway and a witness were also lost with their
machines during the fill.

The worker loops' CPU time stayed flat, so the lookup of a new key, which the microbenchmark showed to double,
does not matter here. Compaction did. Table files that one store wrote in 150 s, for 3.5 million payments:

| Options | Million stored | `records` | `entries` | `index` |
| --- | --- | --- | --- | --- |
| 128 MiB files, a compaction each 4 flushes | 130 | 3.7 GB | 1.2 GB | 0.2 GB |
| `records`: 16 MiB, 16 flushes | 360 | 0.8 GB | 3.1 GB | 0.2 GB |
| Also `entries`: 16 MiB, 8 flushes | 410 | 0.8 GB | 2.4 GB | 0.4 GB |

[storage-engine.md](storage-engine.md) explains the first change. The second gained less than expected, and
`entries` is now the cost that grows: 700 bytes written for each payment. Listing pages are keyed by merchant, so
each flush spans the whole table, and accounts of about 1 KB are rewritten at each checkpoint. Not tried: a column
family of its own for the pages, with tiered compaction, which changes the storage format.

A histogram of a standby store at about 280 million payments had 265 MB live, mostly the accounts of 40,000
merchants in four shards. That is bounded by the merchants and not by the ledger. The standby's 2 GiB heap was
nevertheless too small: promoted garbage filled it several times, with allocation failures. An active store's resident
memory rose from 4.7 to 5.3 GB, which includes the block cache filling.

The ledger of this run was not exported or settled, so only the responses were checked.

## Faults and changes

| Test | Commit | Result |
| --- | --- | --- |
| Site loss at 62,000/s, real limits and lags | 4b7d704 with resident heaps | Gap 6.3 s, 4,634 failed payments, the 10 exercised checks passed. Settlement of 7.2 million payments took 136 s. |
| 32 stores a site on five 8-core machines, one gateway | fefc515 | Gap 6.6 s; the 10 exercised checks passed |
| The same with a 3-core machine for each of site b's stores, and two gateways there | b519e46 | Gap 3.1 s; only the responses were checked |
| Add and retire stores at 24,000/s, with 2% captures and refunds | fefc515 | No miss; the 11 exercised checks passed |

In both 32-store runs the witnesses activated site b after 1.6 s, and all 65 shards had leaders by 2.0 s, so the
store count does not slow the decision. In the first, seven stores on each machine then compiled their leader code
at once, which took 2.8 of its 8 cores and saturated it. The second run changed the build and the gateways too, so
the gain is not attributable to the machines alone.

62,000/s is where the slowest acquirer's share reaches its in-flight cap. Higher rates are admitted by routing more
to the faster acquirers, up to about 250,000/s by arithmetic, and were not tested. No store was moved with a large ledger.

## 32 stores, second round

Commit 0b7932a, 64 shards, 400,000 merchants, site a killed at 12,000/s. Site b had a 3-core machine for each store and
two 8-core gateways.

| Log replicas | Result |
| --- | --- |
| 2 cores each | No recovery within 40 s: p50 1.5 s and 359,000 refusals. No invalid response. |
| 6 cores each | Gap 1.8 s. Every shard had a leader after 2.0 s. No refusal after that. |

After a site loss each log replica takes packets from all 32 leaders, in code that it has not compiled yet. On 2 cores,
which the tunnels share, both were saturated. The witnesses then replaced 206 leaders that made no progress, which could
not help, and installed 1,051 in-sync sets.

## Scaling and a large ledger, second round

Commit a5a9c5c, which has the [new key index](storage-engine.md#an-own-key-index) and cheaper gateways and replicas. The
standby's stores now had 4 cores and a 4 GiB heap, like the active ones. The code, the machines and the rate of the
comparison all changed, so no gain below belongs to one change. The three clusters ran at the same time.

| Stores | Rate | p50, p99 ms | Refusals | CPU %: gateways, active stores, standby stores, generators, simulators |
| --- | --- | --- | --- | --- |
| 3 | 45,000 | 184, 428 | 0 | 72, 58, 48, 49, 32 |
| 3 | **50,000** | 208, 620 | 0 | 75, 58, 50, 49, 30 |
| 3 | 55,000 | 234, 1,095 | 16,038 | 77, 57, 47, 51, 31 |
| 3 | 70,000 | 743, 7,098 | 448,436 | 81, 54, 44, 54, 29 |
| 6 | 100,000 | 212, 459 | 0 | 70, 65, 40, 52, 46 |
| 6 | **110,000** | 217, 555 | 0 | 75, 61, 44, 50, 45 |
| 6 | 120,000 | 234, 832 | 20,845 | 75, 65, 41, 54, 41 |
| 12 | **180,000** | 201, 442 | 0 | 73, 63, 41, 44, 49 |
| 12 | 200,000 | 202, 480 | 137,567 | 74, 66, 42, 49, 50 |
| 12 | 220,000 | 228, 1,055 | 415,395 | 76, 63, 41, 49, 49 |
| 12 | 240,000 | 358, 2,897 | 705,832 | 77, 63, 44, 50, 49 |

Against the 6-store cluster, 12 stores reach only 82% of linear. Each generator sends to one gateway, so the slowest of
eight machines ends the clean range, and the 12 stores held 208 to 241 million payments. The worst generator's scheduling lag at
p99 was 100, 144 and 31 ms at the three clean rates, and is included in the latencies.

| Million stored, runs of 280 s | Rate | p50, p99 ms | Refusals | CPU µs: active stores, standby stores |
| --- | --- | --- | --- | --- |
| 25 to 70 | 156,000 | 194, 461 | 27,481, at two gateways | 85, 63 |
| to 115 | 156,000 | 186, 327 | 0 | 86, 65 |
| to 159 | 156,000 | 187, 322 | 0 | 89, 66 |
| to 204 | 156,000 | 185, 301 | 0 | 90, 69 |
| 241 to 293 | 180,000 | 214, 491 | 41,726, and 549 pending responses | 82, 62 |

The last run's misses began when simulator `a` did not respond for a moment. At 96,000/s, a store's compaction rose from 2 to 8%
of a core between 25 and 300 million payments, and its index merges from 0.3 to 2%. In the first round, at 140,000/s, compaction
reached 29% and the standby's collector 19%; the collector no longer appears among the busiest threads. An active store's lowest
heap after a collection, in periods of five minutes, was 107, 201, 232, 272, 277, 308, 303 and 306 MB.

The first round compared p99 at a rate that saturated the gateways, and timed old replays without a control. Alternating
them with replays from memory shows that 17 of their 22 ms at p99 do not depend on the ledger. The lookup alone took 1.1 ms
at p99; the host may have cached the guest's disk. The ledger was not exported or settled, so only the responses were checked.

## Site loss at 62,000/s, second round

Commit bf4be10, with the acquirers' real limits and lags, 16 shards, four 8-core gateways and stores a site, and 6-core log
replicas. The gap was 1.65 s, against 6.3 s with three gateways and stores on the older code. 4,037 payments failed, and the
longest was pending for 324 s.

The machines had to be returned before settlement could be closed. `lantern verify` therefore exited with 1: its check that
each approval is settled once failed for all 5,530,347 approvals, since none was settled. Eight checks passed, and seven were
not exercised. Settlement after a loss at this rate was verified only in the first round. Higher rates remain untested.
