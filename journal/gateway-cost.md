# The gateway's cost, and pacing

## Problem

At 7dee7a3 a payment cost the gateways 70 µs and the four replicas 81 µs, against targets of 35 and 55. Above 75,000/s the tail
grew to hundreds of milliseconds while a quarter of the cores idled. The profiles were flat ([throughput.md](throughput.md)).

All runs here are `lantern bench throughput` with direct links and `--check responses`, on a 32-core virtual machine (AMD EPYC)
that ran nothing else. "Wait" is the time that its virtual CPUs waited for the host during the whole run.

## The request path

| Change | Commit |
| --- | --- |
| A form is decoded in one pass, into sorted arrays | db32cbd |
| Responses come from one generator and constant templates | 8af94fa |
| A submission is one object with explicit states, and is answered through one object | 6951731, 493c59c |
| Peer messages are encoded into the link's buffer | 89544f2 |
| The stores' connections are spread over all loops. Two loops had read and relayed every response | cb48fb1 |
| An acquirer's response is committed in the iteration that read it | 0adfb66 |
| A connection's HTTP/2 responses share one buffer | 4c6c589 |

No record of each change's own gain, or of the allocation, has survived. Together with the pacing below, they took the gateways from
73 to 75 µs (0158d65, on another machine of the type) to 58 µs at 120,000/s. About half of that only won back what this release's
other changes had added to 7dee7a3.

| 30 s after 60 s of warm-up | Commit | p50 ms | p99 ms | Refused | Gateways µs | Replicas µs | Wait s |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 90,000/s, 2 GiB heaps | 7dee7a3 | 140 | 221 | 0 | 88 | 101 | 11 |
| | 67a51a3 | 142 | 183 | 0 | 76 | 87 | 2 |
| 120,000/s, 5 loops, 12 and 4 GiB | 7dee7a3 | 145 | 414 | 880 | 67 | 76 | 1 |
| | 67a51a3 | 150 | 235 | 0 | 58 | 71 | 1 |
| 120,000/s, 2 GiB heaps, disturbed | 7dee7a3 | 6,525 | 34,227 | 252,771 | 92 | 85 | 870 |
| | 67a51a3 | 5,485 | 33,331 | 302,310 | 77 | 70 | 978 |

The host withheld 20% of the time in the last run, so it does not show whether 2 GiB are enough at 120,000/s. At 90,000/s, heaps of
6 and 4 GiB gave a p99 of 154 ms (below) against 183. The benchmark therefore grows its heaps with the rate.

## Pacing

A loop that became cheaper spent the gain on more iterations, each with its own socket calls. Four changes make batches larger.
Commit 5dfb4c1 (branch `experiment/pacing-switches`) has a switch for each. The runs are of 20 s at 90,000/s, with heaps of 6 and 4 GiB.

| Change | p50 ms | p99 ms | Gateways µs | Stores a, b µs | All processes µs | Wait s |
| --- | --- | --- | --- | --- | --- | --- |
| None, twice | 146; 136 | 192; 181 | 79; 87 | 54, 37; 52, 33 | 241; 247 | 88; 1 |
| A loop routes to one acquirer for 8 ms, twice | 140; 135 | 176; 155 | 83; 81 | 54, 35; 52, 34 | 246; 239 | 9; 1 |
| That, and gateway loops poll at most every 2 ms | 141 | 161 | 77 | 54, 37 | 242 | 6 |
| That, and a busy shard sends a round every 4 ms | 137 | 152 | 82 | 52, 32 | 239 | 2 |
| That, and a busy journal syncs every 2 ms | 137 | 150 | 83 | 52, 30 | 239 | 1 |
| **All four** | 140 | 154 | 71 | 50, 29 | 218 | 1 |
| Routing only, with 5 gateway loops and not 6 | 136 | 220, and 616 refusals | 73 | 51, 34 | 225 | 1 |
| Routing only, with 4 store loops and not 2 | 141 | 182 | 83 | 66, 40 | 261 | 1 |

Each saves 2 to 5 µs by itself, which is close to the noise of single runs. All four save 12% and add 4 ms to p50, and they stay.
The guess before these runs was that the added waits would make p99 worse. It fell, because the loops have more slack in a burst.

At 70,000/s the loops have slack anyway, and the waits show. Two runs each, with a wait of 1 to 13 s:

| Changes | p50 ms | p99 ms | Gateways µs | Replicas µs |
| --- | --- | --- | --- | --- |
| Routing and rounds | 134, 132 | 144, 141 | 96, 95 | 101, 99 |
| Those and the journal's | 135, 134 | 144, 144 | 94, 92 | 94, 95 |
| All four | 137, 136 | 148, 145 | 85, 83 | 104, 92 |

So pacing costs the target of 145 ms at this rate, and buys CPU time and a shorter tail at higher ones.

## Why the targets are out of reach on one machine

The generator's bursts are 1.5 times the base rate and hold 6% of the payments, so they decide p99. At 120,000/s a burst is about 176,000/s,
and at 181 µs for all processes that needs 32 cores. The idle third of the machine is idle between bursts. A burst at 150,000/s
needs a total of 145 µs, of which the stand-ins take 43.

| Also tried, at 6efd109 | Result |
| --- | --- |
| 150,000/s | Collapsed to 34,000/s. The generator lagged by 21 s, and the wait was 600 s. No response was invalid |
| 60,000/s through two edges, multiplexed | p50 179 ms and p99 204 ms over a floor of 150; no refusal; edges 55 µs; 1.3% stolen |
| 12,000/s from pools, on 57,000 connections | p50 173 ms; p99 343 ms with 11% stolen, and 175 to 186 ms in its 18 best seconds; edges 336 µs |
| 60,000/s from the first second of a new cluster | 110,000 refusals, and p99 back after 19 s; 7dee7a3 had 109,000 and 18 s. Every JVM, the generator's too, is still interpreting. |

## Against 0.1.0

At 120,000/s for 30 s, alternated with f9918ce and with equal heaps, release 0.1.0 had a p99 of 275, 674 and 340 ms against 179, 175 and 167.
It refused 0, 11,198 and 774 requests, and used 73 to 74 µs in the gateways and 74 to 77 in the replicas. Under 0.1% was stolen.

## The remaining targets

Single multiplexed runs, with 60 s of warm-up. None had a refusal or an invalid response.

| Run | Commit | p50, p99, p99.9 ms | Gateways, replicas µs | Stolen |
| --- | --- | --- | --- | --- |
| 120,000/s for 300 s, default settings | c686584 | 151, 206, 307 | 67, 75 | 0.05% |
| 120,000/s for 30 s, `--gateway-heap-mb 2048` | 7605823 | 152, 278, 354 | 70, 68 | 0.02% |
| 60,000/s for 20 s, `--idle-before 10` | 7605823 with that option | 135, 146, 161 | 98, 107 | 0.03% |

- After the 5-minute run the cluster was restarted. `lantern verify --before-settlement` took 6 minutes, and passed the four checks that it
  exercised, on 38,488,479 approvals. The run left 27 GB. The replicas cost about a tenth more than in 30 s; the cause was not examined.
- The four gateways allocated 13.5 KB a payment in the second run, by the threads' counters in `jcmd PID Thread.print -e`. 7dee7a3 had 25 KB.
  Two samples, each a safepoint, fell into that run. So 2 GiB carry the rate, with a p99 about 100 ms higher.
- The step's first three seconds had a p99 of 136, 140 and 144 ms. The refusals on a new cluster therefore come from the JIT, and not from the step.

One sandbox at 7605823, with direct links and the acquirers' lags at 10%, took about 2.3 million payments and then 12,000/s throughout these phases.
The figures are of one-second windows, and at most 0.45% was stolen. No payment was refused.

| Phase | Seconds | Median p99 ms | Worst p99 ms |
| --- | --- | --- | --- |
| Nothing else | 20 | 131 | 133 |
| `ledger export` of 2.7 million payments | 16 | 134 | 143 |
| `settlement close` | 25 | 136 | 141 |
| Nothing else | 10 | 132 | 133 |
| 40,000 merchants register a webhook endpoint, 200 at a time | 50 | 135 | 144 |
| 12,000 deliveries/s to a local HTTP receiver, twice | 20; 20 | 133; 132 | 134; 134 |

60 of the registrations got 503 and were not repeated; [a review](review-merchant-path.md#webhook-registrations-that-got-503) found the likely cause. An earlier close of 10 million payments, at 0.1.0, had a p99 of up to 180 ms.

## The edge over HTTP/1.1

| Pools, payments/s | Edges µs | Edges' cores |
| --- | --- | --- |
| 12,000 | 327 | 3.9 |
| 18,000 | 274 | 4.9 |
| 24,000 | 236 | 5.7 |
| 32,000 | 194 | 6.2 |

[pooled-load.md](pooled-load.md#at-peak-on-one-machine) has the runs. A further payment costs about 115 µs, so most of the 327 µs does not grow with the rate.
The open-file limit forces six to eight edges of three loops. Each loop is under a quarter busy, and so too idle for pacing to batch its work, and it
probes 24 gateway loops every 50 ms. A third of the loops' time is in the kernel. Of 236 Java samples, writing the response had 48, flushing the links 21 and
decoding the request 20. An ECDSA handshake spends half of its time in BoringSSL and a sixth in system calls. Neither profile showed a cheap gain, so nothing was changed.
