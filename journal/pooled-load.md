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

## At peak on one machine

All runs are `bench takeover --fault kill` at 12,000/s with ECDSA, on a 32-core virtual machine (AMD EPYC) that ran nothing else.
These three, at 10e2ada, have the defaults and `--storm-rate 0`. None had an error, and `lantern verify` passed the 8 checks that it exercised.

| Gap | Longest wait | In doubt | Final in the call | Voided or failed | Connect time p99 | Least idle second | Stolen; in the worst second |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 4.0 s | 2.8 s | 11,384 | 88.9% | 985 | 2.4 s | 12% | 3.0%; 17% |
| 3.7 s | 3.1 s | 11,919 | 87.1% | 836 | 1.5 s | 7% | 0.2%; 0.7% |
| 3.7 s | 2.9 s | 11,846 | 87.1% | 941 | 1.5 s | 8% | 6.7%; 19% |

The gap is twice that on separate machines. Site b answers within about 2 s, but over 20,000 new connections take until the fifth second. In the 4 s after the fault of a
shorter run, the generator's handshakes took 4.4 cores, the edges' 3.8, and all compilers 6.3.

The other runs, in order. All but the first have the acquirers' lags at 5%, and a drain timeout of 3 to 40 s. Calls that were open when it ended count as timeouts, which are left out here.

| Generator | Retries/s | Stolen | Gap | Other errors | Generator's lag, p99 |
| --- | --- | --- | --- | --- | --- |
| 7605823 | 0 | 5.3% | 27.6 s; behind before the fault | 2,523 connects, 9,165 not sent | 1.1 s |
| | 12,000 | 0.03% | 8.1 s | 0 | 1.6 s |
| | 36,000 | 0.04% | Not recovered | 105,577 connects, 28 resets, 223,929 not sent | 2.4 s |
| 16 source addresses | 0 | 7.8% | Not recovered; behind before the fault | 813 resets, 104,853 not sent | 2.7 s |
| Those, and children without the optimizing compiler | 0 | 0.1% | 4.2 s | 0 | 0.4 s |
| Those, and no certificate check | 0 | 0.5% | 4.9 s | 0 | 0.5 s |
| With the check, and four handshake threads a worker (97e0a1b) | 0 | 0.2% | 3.8 s | 0 | 0.2 s |
| | 12,000 | 0.8% | Not recovered | 611 resets, 21,035 not sent | 7.6 s |
| 16 source addresses only, as released | 0 | 0.3% | 3.7 s | 0 | 0.2 s |
| | 12,000 | 1.1% | Not recovered | 103 resets, 4,143 not sent | 3.1 s |
| | 12,000 | 0.06% | 12.8 s | 0 | 2.3 s |

- **One machine does not carry a storm.** Its busiest second is 0 to 3% idle, and 36,000 retries/s need about 150,000 connections, where eight edges accept 128,000. The effect of 0c41b40 and
  3bb9b7b at peak is therefore still unknown. The resets' cause is not established: the last run was to record it, and had none.
- **Source addresses.** The generator's handshake threads spent 4.1 of 5.1 cores in the kernel in the first run, and 6.2 of 7.8 at 40,000/s below. With 16 addresses it was at most 1.6 in every
  run. The presumed cause is that Linux tries the 14,000 even ports first; no kernel profile confirmed it. No run shows a gain in the gap.
- **A wrong guess.** The children's compilers took over 3 cores in both runs that collapsed without a storm, so they were blamed. Each was the first run on a new virtual machine, whose host
  probably had yet to back its memory. Later machines wrote 112 GiB before their first run, and none collapsed without a storm. Without the optimizing compiler the gap was no better, and the generator cost
  176 µs against 122 at 24,000/s. Branch `experiment/generator-c1` has that change and the threads.
- Skipping the certificate check saved no CPU time.

`bench throughput --client pooled --ingress edges --check responses`:

| Generator | Warm-up + run | Payments/s | p50, p99 ms | Errors | Connections | Stolen |
| --- | --- | --- | --- | --- | --- | --- |
| 7605823 | 40 + 20 s | 12,000 | 163, 172 | 0 | 57,000 | 0.5% |
| | | 24,000 | 190, 1,545 | 2,953 not sent | 114,000 | 0.1% |
| | | 40,000 | Collapsed to 14,600/s | 22,314 connects, 3 resets, 487,258 not sent | 48,000 | 0.1% |
| 97e0a1b | 70 + 30 s | 18,000 | 177, 202 | 0 | 79,000 | 1.1% |
| | | 24,000 | 200, 264 | 0 | 95,000 | 0.6% |
| 10e2ada | 70 + 30 s | 24,000, three runs | 174, 199; 171, 189; 171, 190 | 0 | 93,000 | At most 0.05% |
| | | 32,000 | 203, 309 | 0 | 119,000 | 0.1% |

The run at 32,000/s had a p99 of up to 14 s in its warm-up, and came within 7% of the edges' connection limit.
