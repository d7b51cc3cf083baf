# The collapses at 24,000/s were a backlog of the warm-up

## Problem

The last runs of 0.4.0 at 24,000/s from pools had a p99 of 38 s, on hosts that stole 12 to 42% of the time. Either the host or a regression was blamed.

## Both releases on a quiet machine

`lantern bench throughput --check responses --client pooled --ingress edges --warm-up 50 --rate 24000`, one run each, in this order, on a 32-core
virtual machine (AMD EPYC) whose memory had been written once.

| Build | Stolen | p99 in second 4, 20 and 48 of the warm-up | Measured p50, p99 | Errors |
| --- | --- | --- | --- | --- |
| af1134b6 | 3.4% | 2.0, 15.7, 27.8 s | 150 ms, 3.9 s | 9,129 |
| 0.3.0 | 0.06% | 2.6, 12.7, 27.3 s | 192 ms, 4.0 s | 10,368 |
| af1134b6 with JIT speculation | 0.03% | 1.6, 6.3, 0.15 s | 140, 150 ms | 0 |

**Both guesses were wrong.** 0.3.0 collapses on a quiet host too, and the backlog begins in the first seconds, below 3,000/s. Between them, af1134b6 served
120,000/s over multiplexed connections without an error or a refusal, at a p50 of 168 ms and a p99 of 434 ms.

## Cause

In the first 10 s, 33 JVMs are cold at once, and their optimizing compilers took 12 cores. The generator's 14 handshake threads were never idle: they ran
for 2 cores, waited for a core for 11.6, and finished 150 to 600 handshakes a second. The edges' handshake threads were mostly idle. A request that waits for its
handshake makes the merchant's next request open another connection, so the generator's own delay raised the demand. The surplus connections then
reached the open-file limit, which explains the errors that lasted after the latency had recovered.

## Change

During the warm-up, a worker skips arrivals while 32 of its connections are being opened. The measured time stays open-loop, so a cluster
that is too slow then still shows it. Real merchants do not share handshake threads, or a machine with the cluster's compilers.

With it, cd044b71 served the same load as a fresh machine's first run: no error, a p50 of 142 ms, a p99 of 159 ms and 371 µs a payment. The warm-up's p99 was
1.8 s in its fourth second and 159 ms in its fortieth.
