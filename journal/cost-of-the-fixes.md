# What the fixes after 0.2.0 cost together

`bin/lantern bench throughput --duration 30 --check responses`, at 12,000 sales a second, on an otherwise idle 32-core AMD EPYC
virtual machine. The two commits ran alternately, three times each. No run had an error.

| Figure, in the order of the runs | a7cef10 | f4709f6d |
| --- | --- | --- |
| Added p50, ms | 126.7, 126.2, 126.1 | 126.4, 126.2, 126.0 |
| Added p99, ms | 153.3, 132.2, 130.7 | 132.3, 132.1, 131.5 |
| Active site's gateways, us of CPU for a payment | 305, 298, 276 | 311, 296, 290 |
| Active site's stores, the same | 295, 287, 269 | 293, 285, 278 |

Each median of the new commit is within the old one's range. Refunds, lists, large metadata, a close and a takeover were not timed.
