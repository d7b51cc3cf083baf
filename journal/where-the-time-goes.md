# Where the time goes

The main job is a site loss at peak: 12,000 payments/s and 36,000 retries/s from 40,000 merchants' own HTTP/1.1 pools, with RSA-2048.
This table was measured on 98ff4219 before the speed work was chosen. It must be measured again at the full target size after the big changes.
[The incidents' figures](incident-figures.md) cover the other incidents, on one machine.

The run was model-run, on 59 AMD EPYC virtual machines with 258 cores. Each site had two 8-core gateways and three 4-core stores. There were
twenty 4-core edges, 22 generators and two 6-core log replicas. The hosts stole 7 to 25% of each role's CPU time, and half of some gateways'.
Traffic crossed tunnels that cost about as much CPU time as Lantern. Each figure is one takeover's. `lantern verify` passed on 3,418,433 approvals.

## Phases

Seconds after the cut, at which half, 90% and the last had finished.

| Phase | First takeover | Second | Third | Limit, and how it is counted |
| --- | --- | --- | --- | --- |
| Detection (last of 2 gateways) | 0.38 | 0.40 | 0.45 | A timer |
| Revocation | 1.27 | 1.28 | 1.34 | Detection + 0.9 of confirmation |
| New epoch (last of 2 gateways) | 1.71 | 1.66 | 1.68 | 1.5, the lease |
| Leaders (13 shards) | 1.85, 1.87, 1.87 | 1.80, 1.83, 1.85 | 1.84, 1.89, 1.90 | 1.6: the lease and three round trips |
| Last slow handshake (22 generators) | 3.4, 3.4, 3.4 | 2.7, 2.7, 2.9 | 3.0, 3.2, 3.2 | 1.6; the CPU needs 1.1 for 86,000 handshakes of 1.0 ms on 80 cores |
| Held requests released (20 edges) | 4.5, 4.6, 4.6 | 4.5, 4.6, 5.0 | 6.6, 6.6, 7.1 | 2.6: 1.6 + 77,000 held / (128,000 - 48,000 a second) |
| Payments in doubt resolved | 30, 73, 111 | 28, 63, 109 | 23, 62, 114 | 87 to 94: acquirer f's lag of 30 s, plus its count at 25 inquiries/s |
| Service is timely again | 43.0 | Over 45 | 6.2 | 2.6 |

| Single requests | Typical | Slowest 1% | Limit |
| --- | --- | --- | --- |
| Added latency without a fault | 223 ms | 371 ms | 150 ms with two commits through the standby; 60 ms physically |
| Wait of a payment from the first 2 s of the takeover | 2.9, 3.0, 3.4 s | 3.3, 3.5, 5.2 s | 2.6 s |

## What the machines did

Percent of their cores. Sending is all busy time outside Java, mostly the tunnels.

| Period | Role | Computing | Sending | Disk | Stolen | Waiting, and for what |
| --- | --- | --- | --- | --- | --- | --- |
| To 1.5 s | Edges | 50, of which handshakes 37 | 19 | 0 | 13 | 18 |
| | New stores | 4 | 4 | 0 | 2 | 90, for the lease to expire |
| 1.5 to 4.5 s | Edges | 31 | 22 | 0 | 16 | 30, for grants to release requests |
| | New gateways | 41, of which the JIT 14 | 12 | 0 | 22 | 24 |
| | New stores | 62, of which the JIT 32 | 16 | 1 | 5 | 15 |
| No fault | Edges | 6 | 13 | 0 | 18 | 63, for responses |
| | Gateways | 15 | 19 | 0 | 16 | 47, for commits and acquirers |
| | Active stores | 21 | 24 | 2 | 14 | 36, for the standby |

## Why the last were last

- **A slower machine.** The host took half of one gateway's CPU time. It kept 30% of the payments, and added 409 ms against its peer's 121. That made the two long gaps.
- **Waiting for others.** The edges waited together for the fixed release ramp, which alone takes 2 s.
- **More work.** The last payments in doubt were all acquirer f's, which answers 25 inquiries a second.

## What follows

| Finding | Kind | Work |
| --- | --- | --- |
| One slow node sets everyone's latency, and is never replaced | Tail | Measure, compare with peers, and move the work |
| Machines mostly wait, and every commit waits for the farthest replica | Coordination | Commit through the location that answers first |
| A payment takes 670 to 750 µs of CPU time, against a limit of 60; 13 cores go to polling, probing and flushing | Busy | Few loops, and batches |
| The release ramp, and compilation at the new site | Coordination, busy | Credits, and a standby that is warm. Not started |

## CPU time by role in 0.4.0

These are from one 32-core machine, at 24,000 payments/s from pools, and do not replace the run at full size above. [The last run](replica-batching.md#the-last-run), on 5a48d21c,
collapsed with 12% of the time stolen and gives no cost. So the rows come from two earlier runs that each had only part of the changes, and they do not add up.
Each is the range of single windows of 6 to 8 s. The ledger was not checked.

| Role | µs a payment | Run | Where it goes |
| --- | --- | --- | --- |
| All nodes | 316 to 355 | [The replicas'](replica-batching.md), 6cb02ce8 | The target is 120, and the limit 60 |
| Active stores | 71 to 87 | The same | Polls, sockets and TLS 33% of a loop, applying 31%, requests 17% |
| Standby stores | 44 to 53 | The same | |
| Log replicas | 19 to 21 | The same | Over two thirds in sockets, TLS, wake-ups and fsyncs |
| Eight edges | 68 to 69 on the worker loops, and 20 on other threads | [The direct TLS path's](direct-tls.md), e37e364c | The kernel 35% of a loop, the TLS engine 20% |
| Gateways | 69 to 71 | The same | A flat profile: no step has over 6% |

At 12,000/s, the final build's nodes used 8.6 to 9.5 cores in the 8 s after a warm-up of 40 s (seven runs), or 720 to 790 µs a payment. That is no fewer cores than
the 7.6 to 8.5 of the first row, at twice the rate. Compilation just after the warm-up and costs that do not depend on the rate are the likely reasons; they were not measured apart.
