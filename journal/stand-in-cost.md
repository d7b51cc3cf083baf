# What the stand-ins cost

The load generator, the acquirer simulators and the link proxy share the machine with the product.
Their CPU time is taken from it, and what the generator or the proxy adds to a payment's time is
counted as the product's latency. At 120,000 payments/s their budgets are 15, 12 and 12 µs a payment.

Figures are single runs on an 8-core virtual machine (AMD EPYC), unless they say otherwise.

## HTTP/2 without Netty's connection layer

In the generator's profile, the stream objects, promises, flow controller and per-frame buffers of
`Http2ConnectionHandler` took more time than TLS and the socket calls together. A stream lives for half
a second, so each of those objects is a cache miss at the response, and is copied by the collector.

`Http2Endpoint` now uses only Netty's frame reader and HPACK. It keeps one small object for each
stream, writes all frames of a flush into one buffer, and does its own flow control. The gateway's
JSON connector, the simulators and the generator share it; it holds no payment logic. It is tested
against Netty's complete codec. The merchant API [adopted it later](throughput.md#changes).

| µs a payment at 120,000/s | Before | After |
| --- | --- | --- |
| Connectors (`AcquirerBenchmark`) | 18.1 to 18.9 | 12.4 to 12.7 |
| Simulators | 18.5 to 22.8 | 12.0 to 13.6 |
| Generator (`LoadBenchmark`) | 28.7 | 23.1 |

## Load generator

`LoadBenchmark` at 120,000/s. The server's holding time is subtracted, so the latency is almost all the
generator's own. Each row includes the rows above it.

| Change | µs a payment | p50 ms | p99 ms |
| --- | --- | --- | --- |
| Start: ZGC with a growing heap, 6 workers | 28.7 | 3.1 | 935 |
| The new HTTP/2 layer (profiler attached) | 23.1 | 4.2 | 819 |
| Shenandoah, 2 GiB touched at start, huge pages; a JSON buffer pool for each thread (profiler attached) | 19.5 | 1.4 | 7.6 |
| 3 workers | 13.5 | 1.8 | 3.4 |
| Generational Shenandoah (not chosen) | 14.8 | 1.9 | 5.1 |

- The old generator fell up to 1 s behind its schedule with no product involved. The collector and the
  heap's first touch were changed together, so which of them was the cause is not established.
- Jackson 3's default buffer pool is one shared deque. It had 3% of the generator's profile.
- Fewer workers are cheaper, because each tick's wake-up and socket write are shared by more requests.

At 12,000/s the tick matters more than the CPU time:

| Change | µs a payment | p50 ms | p99 ms |
| --- | --- | --- | --- |
| Start | 37 | 1.5 | 3.5 |
| All of the above: 1 worker, 1 ms tick | 31 | 1.1 | 2.0 |
| 2 workers, 0.3 ms tick and polling period (chosen) | 63 | 0.5 | 1.0 |

One worker was a wrong choice for 12,000/s. Against a real cluster on 32 cores every response has a TCP
segment of its own, the worker was 70% busy, and its scheduling lag had a p99 of 5.8 ms. The last row's runs
and all later ones use 40,000 merchants in place of 100; with them 120,000/s costs 15.7 µs.

## Simulators

Shenandoah with a resident heap did not change their CPU time (11.6 to 12.7 µs). It cut the longest delay
before a send from 23 to 34 ms down to 14 ms. A pause of the simulators is not counted as added latency,
but it releases 120 responses for each millisecond of the pause at once, and those then queue in the product.

That change had a bug, which the benchmark hid because it set a fixed heap. The sandbox gave the simulators
a soft limit of 1 GiB under the default maximum, 31 GiB on the 32-core machine. The collector then ran without
a break and took 1.3 to 2.4 cores at any rate. `AcquirerBenchmark` reproduces it with those options:
26 to 29 µs a payment, against 13 to 14 µs with a soft limit of 3 GiB under a maximum of 6 GiB (chosen). The
likely cause is Shenandoah's reserve, 5% of the maximum, which was larger than the soft limit.

Their responses still leave in buckets of 5 ms. The gateway measures the acquirer's time itself, so
neither the buckets nor the proxy's hops to the acquirers are part of the added latency.

## Link proxy

The test was a throwaway C program: three spinning threads write timestamped segments of 128 to 768 bytes
to 300 one-way connections, a quarter of them delayed by 30 ms, through a proxy with two link threads.
Times are µs above the configured delay, for one crossing. None was negative.

| At 60,000 segments/s | CPU µs a segment | Undelayed p50 / p99 | Delayed p50 / p99 |
| --- | --- | --- | --- |
| Start: polling period 400 µs, timers on a 200 µs grid | 28.1 | 450 / 2,080 | 800 / 2,850 |
| Start, with `TCP_QUICKACK` cleared after each read | 22.4 | 400 / 690 | 720 / 1,440 |
| No pacing, no grid | 32.5 | 180 / 1,170 | 260 / 1,420 |
| Period 200 µs, no grid | 27.3 | 240 / 970 | 370 / 1,530 |
| Period 200 µs, no grid, `TCP_QUICKACK` cleared (chosen) | 24.8 | 220 / 550 | 360 / 830 |
| The same with Netty's pooled allocator | 24.5 | 220 / 530 | 360 / 1,590 |
| The same with Netty's default timers | 21.3 | 220 / 410 | 360 / 730 |

At 6,000 segments/s the delayed p50 fell from 300 to 140 µs and the undelayed from 90 to 60 µs. The last three
rows are probably within the noise, so the allocator and the timers stayed as they were.

- **The cost is the kernel's, for each segment, whatever its size.** System calls had 82% of the saturated
  proxy's profile, and the pure acknowledgement that `recv` sends on a one-way connection had 29%. A loop
  without Netty could gain at most the other 18%, so it was not built.
- **A saturated proxy loses nothing, but delays everything.** Segments merge while they wait, so one thread
  also carried the 60,000/s, with a p50 of 3.8 ms for each crossing.
- **How much of the latency was the stand-ins'.** A payment's added latency contains four delayed crossings
  and six undelayed ones. At the figures above these were 5.9 ms, plus the generator's 1.5 ms, of the 19 ms
  by which p50 exceeded the floor at 12,000/s. They are now 2.8 and 0.5 ms. This is an estimate: the
  real cluster's segment rate was not measured on that machine.
- **A short time slice did not help.** On a busy machine the proxy's threads wait for a core longer than
  they run. `sched_setattr` with a slice of 100 µs needs no privilege, but the wait for each wake-up stayed
  at 230 to 280 µs (220 to 270 without), and the cluster's p50 was worse in both pairs of runs, which
  also had more host steal.

Acquirer links now have one loop with a 2 ms period, and the edge half as many loops. These two changes
were not measured by themselves.

## Taking the proxy out of undelayed links

| Option | Problem |
| --- | --- |
| Move a connection into the proxy when a cut begins | TCP cannot do that without a reconnection, which the nodes would notice before the fault |
| Network namespaces with `netem` | Many systems forbid unprivileged user namespaces, and clients outside could not connect |
| Copy the nodes' sockets with `pidfd_getfd` and attach a filter that drops everything | Real packet loss without root, but it needs ptrace permission, which Ubuntu and Docker deny by default. Faults would differ between machines, and a heal would wait for TCP's backoff |
| A preloaded library, as for disk faults | Needs a C compiler |
| **A switch, `--direct-links`** | Built. `cut-database`, `cut-acquirers` and `cut-node` are refused, so it is off by default |

No option that was found keeps every fault and removes the hop. With the switch, each site's nodes read a
configuration in which their own site and the acquirers have their real addresses. Links between locations and
the edge stay in the proxy, with their delays and cuts.

| Whole cluster on 8 cores, nodes with `--light-jvm`, one link thread | Segments/s | Proxy µs a payment | p50 ms |
| --- | --- | --- | --- |
| 2,000/s, start | 21,300 | 362 | 151 to 159 |
| 2,000/s, new HTTP/2 layer and proxy timing | 20,200 | 365 | 147 to 154 |
| 2,000/s, the same with direct links | 11,600 | 288 | 144 to 152 |

On the 32-core machine at 120,000/s, with direct links and 24 merchant connections, the proxy and the edge
together used 8.1 µs a payment. That cluster was overloaded (p50 407 ms), which merges segments and so flatters
the figure. In two runs at 100,000/s the proxy used 14 to 15 µs, the simulators 15 to 17 and the generator 18
to 20: each is above its budget, and above its cost alone.

## Above 120,000/s

At 180,000/s for 60 s, with its counterpart on the same 8 cores, the generator had every payment answered and
checked at 17 to 20 µs each, and the simulators approved every sale in time at 10 to 11 µs. earlier-figures.md
has the details.

Not tried: a hand-written JSON scanner in the generator (Jackson has 16% of its profile), serializing the
history on the workers (4%), and a faster compressor for the history than zlib (7%).
