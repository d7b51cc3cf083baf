# A load generator that connects as merchants do

## Problem

Every figure of 7dee7a3 came from 30 HTTP/2 connections that 40,000 merchants shared, with clients that sent PINGs and
retried for 11 minutes. Stripe's Node, Java, Python and Ruby SDKs use HTTP/1.1 pools, and some never retry. The old
client hid the errors of a takeover, the cost of its handshakes and every connection limit.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| Dividing merchants between workers | A merchant with 0.5% of the traffic is in every worker, and each other in exactly one | Every merchant in every worker multiplies the idle connections. Equal slices of the traffic put 34,000 merchants into the last of eight. |
| Beyond 20,000 open files | Child processes stream their exchanges to the parent, which writes one history | A history for each process needs a merge for the progress lines, and a change in every caller |
| Handshakes | On threads of their own; the channel then moves to the worker's loop. The wait for such a thread counts as scheduling lag. | On the worker's loop, one merchant's handshake delays another's request |
| The outcome after an error | The generator repeats the key on a separate connection, as an `OUTCOME_CHECK`, which serves nothing | Without it the checker cannot compare the key with the ledger |
| At the open-file limit | The request counts as `not_sent` | Closing idle connections would silently lighten the load |
| What the storm repeats | Also payments that have waited 2 s | Behind an edge no request fails, so it would repeat only finished payments |

## Measurements

One 32-core AMD EPYC machine runs everything, with an ECDSA certificate, a 60 ms round trip and `kill a` 5 s after a
warm-up of 24 s. Each row is a single run. Stolen time was at most 0.22%.

1,000 payments/s from 2,000 merchants, without a storm. 7dee7a3 has no edge and its load balancer stand-in relays at most
about 9,000 connections, which rules out a comparison at peak on one machine.

| Cluster | Errors | Gap | Longest wait in the gap | Added p50 before the fault | Connections |
| --- | --- | --- | --- | --- | --- |
| 7dee7a3, through the load balancer | 1,163 (1,130 resets, 33 failed connects) | 1.5 s | 1.7 s | 127 ms | 3,540 |
| 21c6353, two edges 15 ms from each site | 0 | 1.5 s | 1.9 s | 158 ms | 5,225 |

`bench takeover` at 21c6353, with 40,000 merchants and 6 or 8 edges. The drain timeout was 5 s, so calls that still waited
then count as timeouts.

| Payments + retries a second | Gap | Errors | Connect time p50 | Scheduling lag p99 | Least idle second |
| --- | --- | --- | --- | --- | --- |
| 3,000 + 9,000 | 10.3 s | Only the 349 calls open at the end | 2.1 s | 1.7 s | 2% |
| 6,000 + 18,000 | Not recovered | 82,209, half of them not sent | 13.6 s | 4.6 s | 2% |
| 12,000 + 0 | 10.4 s; behind before the fault | 31,799, of which 26,902 not sent | 3.8 s | 2.8 s | 2% |
| 12,000 + 36,000 | Not recovered; behind before the fault | 286,383, of which 222,972 not sent | 19.6 s | 3.5 s | 1% |

These rows measure the machine, not the cluster. In the 4 s after the fault the generator's compilers took 4.6 to 6.6 cores
in the runs with a storm, its handshakes 3.2 to 6.0, and the edges' handshakes 2.4 to 3.1. Slow handshakes feed themselves:
while a request waits for its connection, its merchant's next request opens another.

Removing the launcher's JIT options for this benchmark was right for the nodes and wrong for the generator, whose
child processes each recompiled the same code at the fault. They now run without speculation.

With that change, a warm-up of 32 s and the acquirers' lags at 5%, again single runs:

| Payments + retries a second | Gap | Errors | Connect time p50 / p99 | Scheduling lag p99 | Stolen time |
| --- | --- | --- | --- | --- | --- |
| 6,000 + 0 | 2.8 s | Only the 303 calls open at the end | 3 ms / 0.7 s | 48 ms | 0.7% |
| 3,000 + 9,000 | Not recovered | 0 | 4.8 s / 10.8 s | 2.8 s | 8.3% |

The compilers fell from 4.6 to 2.0 cores, but the second run's stolen time hides any effect on the gap. With a storm, the
generator is therefore still a limit on one machine. Dividing the handshake threads' time by the growth of the open
connections gives about 1 to 1.5 ms a handshake at each end, against a published 0.2 ms for a BoringSSL server. That cost has not been profiled.
