# Scaling out, and a large ledger

## Problem

Throughput should grow with the stores, at 85% of linear or better, and stay within 15% of its value
when 300 million payments are stored. Neither had been measured on separate machines.

## The machines

Virtual machines with AMD EPYC cores and 4 GiB a core, joined by user-space tunnels, with a 60 ms
round trip between the sites. The tunnels run on the machines' own cores and cost about as much CPU
as Lantern itself. The hosts stole 3 to 20% of the CPU time, and throttle a machine once the guest
reports about 75% use. Latencies and CPU times are therefore far above those of one large machine,
and only comparisons between these runs mean much.

## What went wrong first

| Attempt, 12 stores and 8 gateways a site | Result |
| --- | --- |
| 2-core stores at the active site | 60,000/s: p50 1.4 s and 885,000 refusals. The stores were at 72% at 60,000/s and at 73% at 100,000/s: the cost was per packet, and the tunnel took most of one core. |
| The same, every loop polling each 5 ms | No gain: the saturated loops already took longer than that |
| 4-core stores at the active site, 100,000/s | p50 279 ms, p99 729 ms, no refusal |
| The same, polling each 3 ms; each 6 ms | p50 205 and p99 391 ms; p50 223 and p99 307 ms. The active stores' CPU fell from 169 to 138 and 121 µs a payment. |

The last three are consecutive 30-second runs on one cluster, so later ones also had warmer code.
Every gateway loop writes to every store in each poll, so packets grow with the product of their
counts. A longer poll period helps where a packet costs as much as it does in these tunnels, and costs
latency everywhere else. It was not adopted.

## A heap that grows under load

Every new cluster collapsed once, 45 to 60 s into its first load, at any rate and any size, and was
then fine at twice that rate. The first guess was the JIT, but compilation had ended 20 s earlier.

The launcher set `AlwaysPreTouch` without an initial heap size, which only the sandbox supplied.
Shenandoah runs its first five collections early, and then lets allocation move into regions that
were never touched. Each page fault went to the host. In the worst run the gateways' loops stayed at
45% CPU while they served a fifth of the load, and the merchants' retries kept the site down.

| Three 8-core gateways, ramp to 62,000/s | Second 64 |
| --- | --- |
| Heap grows on demand | 31,784 refusals a second at one generator of three, p99 5 s, no recovery |
| Heap resident from the start | No refusal, p99 237 ms |

A standby would have met the same stall in its first minute after a takeover. The launcher now makes
the whole heap resident, which also stops Shenandoah from returning idle memory.
