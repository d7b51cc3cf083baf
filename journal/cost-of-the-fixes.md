# What the fixes after 0.2.0 cost together

`bin/lantern bench throughput --duration 30 --check responses`, at 12,000 sales a second, on an otherwise idle 32-core AMD EPYC
virtual machine. The two commits ran alternately, three times each. Every run passed its check.

| Figure, in the order of the runs | a7cef10 | f04d036b |
| --- | --- | --- |
| Added p50, ms | 126.9, 126.0, 126.0 | 126.5, 126.1, 126.1 |
| Added p99, ms | 157.1, 131.1, 131.9 | 132.3, 131.3, 131.1 |
| Active site's gateways, us of CPU for a payment | 310, 282, 275 | 307, 296, 290 |
| Active site's stores, the same | 296, 274, 269 | 295, 286, 279 |

Each median of the new commit is within the old one's range. The host was busy in the first run, which widens that range: in the other two pairs the new
commit's gateways took 5% more CPU time, and its stores 4%. Refunds, lists, large metadata, a close and a takeover were not timed.
