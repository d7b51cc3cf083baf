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

Questions 1 to 3 are answered by the first run, and 4 to 6 by [the later ones](#the-later-runs), which have the current figures.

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

# The later runs

Five more clusters of the same layout, with 36 to 44 generators and a ledger from `generate_ledger`. The last three had edge machines of four cores, with Lantern pinned to two of them.
So Lantern had its 64 edge cores, and the tunnel had its own. Some of the kernel's network work also ran on those, which a real edge would not have. Each figure is one run's.

**A mistake affects all but the last cluster.** `prepare` assumed two endpoints for each acquirer, and the relays had added a third. So the two sites called different simulators of
`b`, `d` and `f`. After a takeover, their payments in doubt were not found and were voided, where they would have been approved late. Either is a failed checkout. The first takeover also met a cold simulator.
That close raised 49,000 `amount_mismatch` exceptions and never ended, and `lantern verify` could not be run.

## The retry storm

| Edges' code | Edge machines | Certificate | Failed checkouts, s | Handshakes a second, all edges | What limited it |
| --- | --- | --- | --- | --- | --- |
| 19635953 | 2 cores | RSA | 15.1, with 33 of 36 generators | About 1,700 | Handshake threads closed evicted connections, and lost their core to the compiler. Calls in doubt held 38,000 connections |
| 19635953 | 2 cores | ECDSA | 10.7, in a storm of 20 s | About 2,000 | The same, so not cryptography. Half of the edges also sent their merchants away |
| [b65ce433](retry-storm.md) | 2 cores | RSA | 7.7 | About 2,300 | The tunnel and stolen time took 75% of the edges' cores. New merchants alone need 3,000 handshakes a second |
| b65ce433 | 4 cores | RSA | 5.8 | About 29,000 | One handshake thread; then the gateways |
| 5c6cfbde | 4 cores | RSA | 8.3 | 19,000 | Handshakes for 10 s, then the gateways: 3.0 s were refusals |
| 5c6cfbde | 4 cores | ECDSA | 4.6, the cluster's third takeover | 32,000 | The gateways: 1.5 s were refusals |
| 5ea87f5b, the last cluster | 4 cores | RSA | **3.2** | 27,000 | Handshakes, for 4 s. Nothing was refused |

The first four figures are medians of the generators' own reports. Their handshake rates are one edge's or one generator's, scaled. The clusters' hosts differed, and stole 1 to 30% of the gateways' time,
so the rows with four cores do not rank their builds. The guess that a cold standby explained the first run's 15.7 s was wrong.

**What stands in the way of 1.1 s.** The payments in doubt cost 1.0 s. The 2 s without a leader then need about 290,000 new connections, which take 9 to 15 s at these rates, and a first request looks like a retry
until its handshake has ended. Where the hosts stole 15% or more of the gateways' time, 144,000 requests a second then exceeded what they carry, so the edges refused the heaviest merchants, first requests included. Untried: telling retries from first requests at the edges.

## Incidents at 5c6cfbde

The ledger had 200 million payments. Without a fault the added p50 was 157 to 214 ms, and p99 283 to 504 ms. Figures are by `Server-Timing`.

| Incident | Failed checkouts, s | By cause, s | Added p99 from the third second | First run | Target |
| --- | --- | --- | --- | --- | --- |
| Stale standby, absent for 90 s | **13.0** | 6.3 late, 6.1 refused, 0.6 in doubt | 23 s | Not run | 1.1 |
| Site lost, with 108,000 retries/s, RSA | **8.3** | 3.0 refused, 2.7 unanswered, 1.5 late, 1.0 pending | 8.7 s | 29.3 | 1.1 |
| The same, ECDSA | **4.6** | 1.6 late, 1.5 refused, 1.0 pending, 0.5 unanswered | 5.2 s | | 1.1 |
| Site lost | **1.78** | 1.66 late, 0.12 voided | 947 ms | 1.26 | 1.1 |
| Slow site | **1.107** | 0.62 late, 0.48 voided | 1.9 s; 342 ms from the fifth | 1.91 | 1.1 |
| Slow acquirers | **0.24** | Late, which `Server-Timing` overcounts | 639 ms | 0.88 | 0.1 |
| Standby lost | 0.04 | Late | 472 ms | | 0.1 |
| One merchant adds 109,000/s, of which 69% were served | 0.004 | | 714 ms | 12.4 | 0.1 |
| Third location lost | 0 | | 443 ms | 0.016 | 1.1 |
| Slow gateway, edge, leader, follower | 0, 0.001, 0, 0 | | 346, 315, 283, 337 ms | 0.001 | 0.1 |

Four of the heavy merchant's 44 generators left no history, so its rate counts the other 40. Only the RSA storm was a first incident.

## Where the time goes at 5c6cfbde

Seconds after the cut, as half / 90% / last. The cut's time is known to about 0.4 s.

| Phase | Site lost | With retries, RSA | With retries, ECDSA | Stale standby | Slow site | Limit |
| --- | --- | --- | --- | --- | --- | --- |
| Revocation | 1.5 | 1.5 | 1.5 | 1.6 | 1.5 | Detection + 0.9 |
| Gateways have the lease (6) | 2.1/2.1/2.1 | 2.0/2.0/2.0 | 1.8/1.8/1.8 | 1.9/1.9/1.9 | 3.0/3.0/3.0 | 1.5, the lease |
| Shards have leaders (13) | 2.2/2.3/2.3 | 2.2/2.3/2.3 | 1.9/2.0/2.0 | **7.8/10.4/14.5** | 3.0/3.0/3.0 | 1.6 |
| An edge holds under 100 requests for good (32) | 4.3/4.7/4.9 | **26/31/31** | **27/28/29** | **23/23/24** | 4.5/4.9/5.5 | 2.6 |

Percent of each role's cores. An edge's two pinned cores are 50.

| Period | Role | Lantern | Network | Disk | Stolen | Idle, waiting for |
| --- | --- | --- | --- | --- | --- | --- |
| Steady | Edges | 13 | 17 | 0 | 17 | 52, responses |
| | Active gateways | 23 | 29 | 0 | 13 | 35, commits and acquirers |
| | Active stores | 23 | 17 | 1 | 16 | 42, the other locations |
| RSA storm, 1 to 6 s | Edges | 32 | 31 | 0 | 14 | 22, on the unpinned cores |
| | Generators | 81 with their network | | 0 | 12 | **8** |
| RSA storm, 6 to 25 s | New gateways | 38 | 27 | 0 | 19 | **16,** with two loops on four cores |
| | New stores | 35 | 13 | 1 | 7 | 44, the gateways |
| Stale standby, 1 to 6 s | New stores | 22 | 10 | 0 | 17 | 50, deltas |
| | Log replicas | 7 | 12 | 0 | 27 | 53 |

**Why the stale standby's shards were late.** Its deltas had up to 38 MB a shard, against 6.5 MB with 40,000 merchants at 12,000/s, and a store of each replica downloads one. That is about 900 MB from two log replicas,
whose hosts stole 27 to 42% of the time. A delta of only 378 entries had 4.4 MB. What fills them was not examined; the changed accounts of 400,000 merchants and the queued captures are candidates. The witnesses also replaced three
appointed leaders for lack of progress after 1.4 s, and the log replicas had been leaving and joining in-sync sets during the absence. The backlog of those seconds then overloaded the site for 15 s more.

## The limit at 5c6cfbde

With ECDSA, a ramp of 1,800/s each second from new pools reached 106,000/s and held it for 28 s, with 399 failed checkouts of 5.7 million, an added p50 of 242 ms and a p99 of 740 ms. A ramp of 6,100/s each second failed 4% at 123,000/s and 22% at 144,000/s,
by refusals. **The gateways break first:** their two loops were 80% busy, their credits fell to about 40, and the tunnel and stolen time took 43% of their machines. The stores' loops were 70% busy. Above 170,000/s the generators fell behind too.

That cluster's close had 40 million payments. The three acquirers with one simulator each settled within 47, 83 and 118 s, the largest with about 10 million lines. Nothing checked those batches independently.

## The last cluster, 5ea87f5b

It had the corrected script, the final product code, a ledger of 40 million payments, and an RSA certificate. Its hosts stole 5 to 8% of the gateways' and stores' time, and 14% of the edges'. Each site was cut off and then lost power.
Without a fault the added p50 was 153 and 166 ms, and p99 341 and 306 ms.

| Incident | Failed checkouts, s | By cause, s | Lease; leaders; edges have released (half / 90% / last), s |
| --- | --- | --- | --- |
| Site lost with 108,000 retries/s, the first takeover | **3.2** | 1.6 late, 1.0 pending, 0.6 unanswered | 2.6; 2.8; 6.7/8.0/8.8 |
| Site lost, the second takeover | **1.14** | 0.62 late, 0.50 pending, 0.02 voided | 2.0; 2.2; 3.9/4.2/4.4 |

The first cut took effect about 0.7 s after the storm began, which its times include, and which let the pools grow a little beforehand. From its fifth second the added p99 was 593 ms.
In the storm's first 6 s the edges' pinned cores were about two thirds busy with Lantern, the generators were 13% idle and the gateways 37%.

`lantern settlement close` began a minute after the second takeover, and ended after 178 s without an exception. Three acquirers had settled within 27 s, and the others waited for their inquiry limits.
`lantern verify` passed the ten checks that the run exercised, on 4,318,257 settled approvals. The longest outage was 4 s, and the longest pending time 253 s.

## Cost and further mistakes

The five clusters used 542 core-hours.

- The script's mistake was visible in `lantern.yaml` from the first of them, and `rehearse` has one simulator machine, so it could not show it. It cost a fifth cluster.
- One run started without load, because 44 generators could not download the merchants in time. `fetch_merchants` is now a step.
- A typing error fired the minor incidents before their load. They were repeated.
