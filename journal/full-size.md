# The main job at full size

## Questions

One 32-core machine saturates at a third of the target: 12,000 payments/s with 36,000 retries/s from pools cost 10.8 s of failed checkouts there,
mostly because the generator and the edges share its cores. Only more machines can answer these:

1. At 36,000 payments/s from 400,000 merchants' pools, on the target's 192 cores and an MTU of 1,500, what does each incident cost?
2. Where does the time of a first takeover with 108,000 retries/s go?
3. At which rate does it break, and what breaks first?

The smallest cluster has the target's 192 cores, and about 115 for generators, simulators and the checker. A generator pays for the other half of each handshake.

The first run left three more, which need the same cluster with half as many generators again, because those were saturated too:

4. What does the retry storm cost with the changed edges and a warm standby, and how much of that is the RSA certificate?
5. What does it cost when the test network's tunnel does not take the edges' 64 cores? That needs edge machines of four cores, with Lantern pinned to two.
6. On the final code and with a loaded ledger, what does each incident cost, and do the close and `lantern verify` pass?

## Method

Model-run with the scripts in `benchmarks/hosts` on af1134b6, before this release's erasure, payouts and cold storage: 89 AMD EPYC virtual machines with 308 cores.
Each site had six gateways of 4 cores, six stores of 5 and a witness. The third location had a witness and two log replicas. There were 32 edges of 2 cores with
16,000 connections each, 24 generators of 4 cores, and three machines for the simulators. Round trips were 60 ms between the sites and 30 ms to everything else.
The ledger started empty and grew to 40 million payments. Each figure is one run's. A site was lost by a silent cut, followed by a power loss.

**The network was part of the limit.** Every packet crossed a tunnel on the machine's own cores. At 36,000/s that took 40% of an edge's cores, and Lantern 19%.
A busy tunnel also raised the stolen time, to 20 to 24% on a saturated edge. So the edges had about a third of their 64 cores for Lantern.

## Incidents

Failed checkouts in seconds of traffic, by `Server-Timing`. Without a fault the added p50 was 164 to 191 ms and p99 288 to 676 ms. Minor incidents lasted 15 s.

| Incident | At first | With the edges' changes below | Added p99 from the third second | Target |
| --- | --- | --- | --- | --- |
| Site lost, with 108,000 retries/s for 30 s | **29.3** (the cluster's first takeover) | **15.7** (a standby that had restarted 48 s earlier) | 52 s; 24 s | 1.1 |
| Site lost, without retries | | **1.26** | 1.6 s | 1.1 |
| Slow site | | **1.91** | 5.4 s | 1.1 |
| One merchant adds 120,000/s | **12.4** | 0.023, and it was served 65% | 57 s; 1.5 s | 0.1 |
| Slow acquirers | **0.88** | | 11 s | 0.1 |
| Third location lost | 0.016 | | 461 ms | 1.1 |
| Slow gateway, edge, leader, follower | 0.001 each | | 329, 354, 369, 510 ms | 0.1 |
| Standby lost | Not separable: it fell into the heavy merchant's aftermath, whose failures kept declining | | | 0.1 |
| Stale standby | Not run | | | 1.1 |

Of the slow acquirers' 31,481 failed checkouts, about 11,800 are probably an artifact of `Server-Timing`, which a late response lacks. The others apparently waited for handshakes: a
call that lasts 3.6 s needs four times the connections.

## Where the time goes

Seconds after the cut, as half / 90% / last of the machines. The cut took up to 0.9 s to reach every machine, and its time is known to about 0.4 s.

| Phase | Site lost | With retries, first | With retries, changed edges | Limit |
| --- | --- | --- | --- | --- |
| The standby's gateways expect the epoch (6) | 0.3 | 0.6 | 0.4 | A timer |
| Revocation | 1.2 | 1.5 | 1.3 | Detection + 0.9 |
| Gateways have the lease (6) | 1.70/1.72/1.72 | 1.98/2.02/2.02 | 1.66/1.69/1.69 | 1.5, the lease |
| Shards have leaders (13) | 1.90/1.90/1.93 | 2.20/2.20/2.20 | 1.84/1.88/1.88 | 1.6 |
| Held requests are released (32 edges, sampled every second) | 3.7/4.2/4.2 | 6.5/9.3/not seen | **20/28/29** | 2.6 |
| Latency is normal again | 5 | Over 45 | 30, as the storm ends | 2.6 |

Percent of each role's cores. "Network" is all busy time outside Lantern, mostly the tunnel.

| Period | Role | Lantern | Network | Disk | Stolen | Idle, waiting for |
| --- | --- | --- | --- | --- | --- | --- |
| Steady | Edges | 19 | 40 | 0 | 7 | 34, responses |
| | Active gateways | 21 | 32 | 0 | 7 | 40, commits and acquirers |
| | Active stores | 20 | 24 | 3 | 7 | 45, the other locations |
| | Standby stores | 9 | 9 | 3 | 2 | 76 |
| Site lost, 2 to 5 s | Edges | 33 | 41 | 0 | 17 | 9 |
| | New gateways | 32 | 31 | 0 | 7 | 30, the edges |
| First storm, 2 to 30 s | Edges | 36 | 41 | 0 | 20 | **4** |
| | New gateways | 26 | 27 | 0 | 10 | 37, the edges |
| | Generators | 84 with their network | | 0 | 13 | **3** |
| Second storm, 2 to 15 s | Edges | 26 | 47 | 0 | 24 | **3** |
| | New gateways | **60**, most of it compiling | 24 | 0 | 11 | 5 |

Steady load took about 29 cores of Lantern's own time, or 800 µs a payment. Forty-four lightly loaded edge and gateway processes cost twice what eight do on one machine.

**Why the last were last.** The election is within 0.3 to 0.6 s of its limit, and has no tail. Everything after it waits for connections and cold code.

## What broke, and what changed

1. **Handshakes displaced working connections.** A held request occupies its connection, so 2.5 s of requests and retries need 360,000 new ones. The edges and generators
   finished at most 10,600 a second. Each edge filled its limit with waiting handshakes, closed its idle connections for them, and then refused the newest arrivals: 1.9 million
   failed connects. One generator's established connections fell from 11,400 to 1,700. Now waiting handshakes may displace idle connections only up to a quarter of the limit, and after that the oldest of them goes.
2. **Handshakes starved the loop.** An edge's loop got 12% of a core and lagged by 1.2 s, and each late response made a pool open another connection. The handshake threads now have a lower priority.
   The price: on a saturated edge, handshakes get less time than before.
3. **Every edge thought that it was the slow one.** Each compared itself with the best of 31 others, and evicted its merchants: 75 times during the heavy merchant's 15 s, and 3 to 9 times each over all early runs.
   Now it compares with the median, and stays if that is over 30 ms.
4. **A restarted standby gateway needed 40 s to read 400,000 merchants,** in 400 serial pages, and only then began its warm-up. That is why the second storm met cold gateways: each compiled for 30 s, and
   its credits stayed at 15 to 29 while its loops were idle half of the time. Pages are now 512 KiB, which took the load from 29 to 6 s on one machine (one run each), and [credits](credits.md) no longer fall while a loop has idle time. Neither has run at full size.

The first three were applied together, so their separate gains are unknown. No run had the storm with both the changed edges and a warm standby at the full rate. One with 14 of the 24 generators
kept serving new payments at a p50 of 0.2 to 1 s, by one generator's progress lines.

## The limit

A ramp of 1,500/s each second, from new pools, lost 1% of its checkouts from about 40,000/s, 5% at 75,000 and a fifth above 100,000. **The edges' handshakes break first:** new merchants and growing pools
needed about 7,000 a second, and the oldest waiting ones were apparently never started. At 100,000/s the edges were 8% idle, the gateways 24% and the stores 42%. Gateways and stores carried
about 113,000/s during the heavy merchant's run, whose connections were multiplexed.

## The close and the checker

**The close did not finish.** After nine minutes only the smallest acquirer, with 2.2 million charges, had settled, and two hosts had raised `voids_overdue`. Lists and uploads
run at [about 10,000 lines a second](closing-at-a-distance.md), and the largest batch had about 10 million. The run was ended there. The export of 40 million payments took 361 s.

`lantern verify --before-settlement` took 10 minutes and 20 GB of disk. Eight checks passed, over 37.9 million approvals that merchants had received and seven changes of the epoch.
**It failed the 30 s limit on refusals,** with an outage of up to 47 s after the first takeover. The checks of settlement were not exercised, except that no key was charged twice.

The whole cluster was held for 48 minutes, and a shrinking part of it for 19 more: 262 core-hours.

## Mistakes

- Two runs started with 19 and 14 of the 24 generators, because these needed more than 20 s to start. Their figures are not used above.
- A script waited nine minutes for a machine that was cut off, which wasted 46 core-hours. Downloads now have a timeout.
- The guess was that the stores would saturate first, as they did with 0.3.0 at a larger MTU.
