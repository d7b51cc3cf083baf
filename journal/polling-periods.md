# Polling periods, rounds and the number of loops

## Problem

At 98ff4219 a payment from pools cost 670 to 750 µs of CPU time at 24,000/s, where about 60 are needed. The cost fitted 13 cores
plus 140 µs a payment. Most of it was paid for each iteration of a loop: a wake-up, a poll, and a write and a read for each link.
Loops waited between polls only above 30 or 50% utilization, and 42 worker loops shared the load, so nearly none did.

## Method

`lantern bench throughput --client pooled --ingress edges --check responses --rate 24000 --warm-up 60` on an otherwise idle 32-core
virtual machine (AMD EPYC), with eight edges and a floor of 150 ms. Commit 9603a163 reads the
periods from a file, so the same warm processes served every variant. Each row is one window of 8 s, with CPU time from
`schedstat`. Latencies are the median of five seconds. The ledger was not checked.

## Each change by itself

Loops of an edge, a gateway and a store; polling periods in ms of edges and gateways, and of stores; the round's period in ms.
Witnesses, log replicas and the standby's gateways make up the rest of the total.

| Loops | Polls | Round | Edges µs | Gateways µs | Stores a, b µs | Total µs | p50, p99 ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1, 2, 1 | 0, 0 | 0 | 189 | 139 | 132, 103 | 594 | 166, 198 |
| | 0, 0 | 4 | 172 | 135 | 102, 55 | 497 | 168, 196 |
| | 2, 1 | 4 | 145 | 91 | 89, 59 | 415 | 179, 205 |
| | The same, 70 s later | | 122 | 92 | 77, 61 | 384 | 176, 186 |
| | 2, 2 | 4 | 135 | 92 | 77, 51 | 386 | 184, 210 |
| | 4, 2 | 4 | 110 | 73 | 74, 51 | 339 | 190, 205 |
| | 4, 2 | 8 | 110 | 71 | 67, 44 | 323 | 194, 209 |
| | 4, 4 | 8 | 110 | 72 | 76, 45 | 335 | 204, 222 |
| 3, 6, 2 | 2, 1 | 4 | 241 | 177 | 115, 70 | 670 | 182, 194 |
| | 4, 2 | 8 | 223 | 155 | 99, 57 | 596 | 197, 213 |

The two rows with the same settings differ by 8%, and by 19 ms at p99. The first rows ran while the pools were still opening
connections, so small differences mean nothing.

- **Fewer loops gain most:** 670 to about 400 µs at equal periods. A loop below 15% utilization never reached its period.
- **Rounds of 4 ms** save 80 µs in the stores for 2 ms. Rounds of 8 ms save 14 more for 4 ms, and were not kept.
- **A period at the edges and gateways** saves 70 to 95 µs at 2 ms, and 45 more at 4 ms for 6 ms of latency.
- **A period at the stores** is the worst trade: 1 ms more costs 5 ms, because a payment waits for a replica's loop about ten times,
  and saves 20 µs at best. Their input already comes in batches. They keep their period only above 50% utilization.
- **A loop with a due timer does not wait.** Otherwise work that yields between slices would get one slice a period, and stay
  there, at a utilization just high enough to keep the period. Turning that off gave 395 against 415 and 384 µs, and 337 against 335.

## With the two-path commit

The same run on c804459f, which is d64fd3e2 with the switches. It has the edges' affinity to gateway
loops, the HTTP/1.1 changes below, and log replicas that receive the whole journal. The floor is 120 ms. No payment failed or was refused.
Windows are in the order of their measurement, and the p99 is the range of six seconds.

| Polls | Round | Edges µs | Gateways µs | Stores a, b µs | Log replicas µs | Total µs | p50, p99 ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| **2, 0 (default)** | **4** | 101 | 81 | 95, 61 | 26 | **381** | 143, 167 to 170 |
| 2, 1 | 4 | 106 | 75 | 81, 61 | 27 | 366 | 147, 169 to 182 |
| 1, 0 | 4 | 107 | 86 | 87, 55 | 25 | 376 | 139, 162 to 167 |
| 3, 0 | 4 | 92 | 69 | 82, 54 | 24 | 337 | 145, 154 to 163 |
| 4, 2 | 8 | 82 | 64 | 64, 42 | 18 | 283 | 160, 173 to 176 |
| 2, 0 | 8 | 89 | 70 | 78, 38 | 16 | 308 | 146, 155 to 158 |
| 2, 0 | 2 | 91 | 74 | 90, 63 | 36 | 370 | 138, 148 to 158 |
| **2, 0 (default)** | **4** | 88 | 72 | 80, 47 | 21 | **322** | 140, 147 to 157 |

The defaults stay: they are the cheapest setting whose p99 reached 150 ms, and only in the last window. The whole run, with its slower
variants, had a p99 of 170 ms. A log replica with a store's JVM options took 9 to 12 µs, and the other, without the optimizing compiler,
12 to 14. That did not justify two more compilers at every start.

At 120,000/s over multiplexed connections, with six gateway loops and two store loops, the gateways took 66 µs, the four stores' replicas 81,
and the log replicas 6. That run had a p99 of 266 ms and 1,576 refusals in 23 s, which is worse than the release's published 206 ms and none.
The cause is not known. A run to compare the two was lost, because the host withheld half of the time.

## HTTP/1.1 at the edge

Shares of one edge's worker loop in async-profiler, at 1,500 to 2,000 requests/s on a busy machine:

| Work | Before | After |
| --- | --- | --- |
| Decoding a request, and reading its headers | 12% | 8% |
| Building and encoding a response | 8.5% | 1.9% |
| The sweep for timeouts, every 0.5 s and then every 1.6 s | 9.6% | 1.6%, with half as many connections for each request |
| Allocation for each request | About 11 KB | About 9 KB |

`PlainRequest` accepts only input that is exactly one request in the plainest syntax. A second complete parser was rejected, since
two parsers that disagree about a request's end allow smuggling. A test mutates requests, and compares each accepted one with Netty's result.

## What stands in the way of 120 µs

The profiles stay flat. No method of Lantern's own has 2% of a gateway's loop. The envelope of a call to a shard has about 3% at each
end, so one message for many intents would save about 4 µs a payment, and was not built. Acknowledgements of TCP have under 0.6%, so
delaying them gains nothing. What remains is:

- Sockets and TLS: two thirds of an edge, a third of a gateway and of an active store. Longer periods buy that down with latency, of which
  the target leaves none.
- Eight edges, which the limit of 20,000 open files forces on one machine. Each serves 3,000 requests/s from 13,000 connections, so every
  request misses the cache.
- The JIT's speculation, 13%, which stays off for the takeover's sake ([jit-options.md](jit-options.md)).
