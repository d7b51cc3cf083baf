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
against Netty's complete codec, which the merchant API still uses.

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

## Simulators

Shenandoah with a resident heap did not change their CPU time (11.6 to 12.7 µs). It cut the longest delay
before a send from 23 to 34 ms down to 14 ms. A pause of the simulators is not counted as added latency,
but it releases 120 responses for each millisecond of the pause at once, and those then queue in the product.
