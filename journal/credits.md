# Credits

## Problem

Small merchants waited 2 to 19 s behind one heavy merchant. [Four controllers](admission-control.md) inferred a queue from end-to-end
latency, and each confused it with a fixed delay or with jitter. An edge had no controller at all: its window of 2,048 requests held a second of a
saturated gateway's work. After a takeover, a fixed ramp released the held requests.

## The regression that was none

`heavy-merchant` had cost 0 s at 4318864e and 3.4 s at ea7a2c19, in one run each. These four runs followed each other on one fresh machine
with 32 cores, with `--warm-up 30 --duration 15 --check responses`.

| Commit | Gateway loops | Failed checkouts, s | Others' p50 / p99, ms | In-sync changes | Stolen |
| --- | --- | --- | --- | --- | --- |
| 4318864e, the machine's first run | 6 | 1.057 | 237 / 5,299 | 0 | 0.9% |
| f6e5511f | 4 | 0.005 | 425 / 1,654 | 22 | 0.3% |
| 4318864e | 4 | 0.032 | 622 / 2,021 | 0 | 0.03% |
| f6e5511f | 6 | 0.145 | 614 / 2,418 | 38 | 0.07% |

The 3.4 s did not repeat, and the loop count explains nothing. Both releases served 96 to 100% of the heavy merchant, so no controller had engaged,
and chance decided which checkouts passed 3 s on a saturated machine. The first run on a fresh machine was also the worst one with the credits.
Its vCPUs waited 37 and 48 s for the host, against 1 to 9 s in later runs, perhaps for memory that was touched for the first time.
One difference was real: the new removal of slow followers acted under overload.

## Choice

| Part | Is | Instead of |
| --- | --- | --- |
| `LoopDelay` | How late a 5 ms timer runs while the loop has work. A store returns it in each response | One-way delay with a tracked minimum, which a route change turns into a false queue. Not built |
| `CreditLimit` | A window, corrected by Little's law from the geometric mean of that delay | A rate, which does not stop by itself when the server stalls. Not built |
| `EdgeCredits` | The same number for every session, scaled down by the gateway's backlog | Grants by reported demand. Equal numbers are max-min fair among sessions without a report |
| `FairQueue` | Start-time fair queueing with a burst of 8 | Random levels from estimated rates, which took seconds to notice a flood and reordered one merchant's requests |
| `WaitQueue` | Refuses on arrival, by the merchant's own backlog | Only a timeout, so that every refused request was first kept for 5 or 10 s |

The target delay rises with the inverse square root of the limit. That makes gateway loops converge without talking to each other, and keeps a noisy host from closing the window.

The fair queue also orders deferred HTTP/2 reads and handshakes. It does not replace `CallBudget`, `AddressLimiter`, `FairQuota`, `SharedBudget`,
`MerchantReadQueue` or `TransferQueue` with `PageQueue`. The first four share space and not time, and need a second common class.

## What failed on the way

All in simulated time. Each row was measured with the earlier ones in place.

| Version | Result | Change |
| --- | --- | --- |
| A correction every 100 ms | Goodput 65 to 76% with a fixed delay of 55 to 240 ms | Only requests that started after the last correction count: above 90% |
| The delay that a request met on arrival, and a fixed target | Goodput 45 and 73% at a store that commits every 150 ms | The delay at the commit, and a target that rises with the round trip: above 90%. Not measured apart |
| Backlog counted from the virtual time | In an overload by all, the bursts alone exceed the capacity and that time stands still. A quarter or more of the refusals came after 5 s | Counted from the start time being served, with a 1 s timeout for an excess: no refusal 2 s after the end |
| 2,048 credits at rest for the edges, 4,096 for the shards | p99 of 0.6 to 2.8 s in a flood's first 2 s | 512 and 1,536: 0.2 to 0.8 s. The model's capacities were raised in the same step |
| An overdraft only for merchants below the start time being served | Worse: 245 and 374 ms against 184 and 52 | Reverted |
| Backpressure from the median shard's queue | Up to 7% of the refusals at the gateway | The sum, without shards that are much slower than the rest: about 1% |
| Backpressure from the longest shard's queue | Goodput 81 to 84% in one of four shapes | Reverted |

## In simulated time

The ten limits of `AdmissionLimitsTest`, which the window had missed, now hold. `FloodTest` draws a cluster's size, bottleneck and distance from its seed.
Seeds 1 to 4 were used for tuning, and these are seeds 101 to 110. The p99 is the time beyond an idle cluster's latency, for which the target leaves 100 ms.

| Flood | Shapes | Goodput | p99 from 2 to 6 s, ms | From 6 to 12 s |
| --- | --- | --- | --- | --- |
| One merchant, 3 x | 7 | 100% | 29 to 60 | 25 to 58 |
| | 3 | **67, 80 and 100%** | **199 to 982** | **44 to 1,009** |
| All merchants, 3 x | 7 | 100% | **52 to 787** | 25 to 64 |
| | 3 | **82 to 95%** | **892 to 2,085** | **509 to 1,185** |
| Polling, 5 x | 10 | | 18 to 67 | 18 to 75 |
| Invented keys, 10 x | 10 | | 0 to 76 | 0 to 68 |

Every shape was normal 3 s after the flood. After a gap of 1.7 s at 0.3 x, the longest wait was 1.74 to 2.12 s.

**The same three shapes miss in both rows:** the stores are the bottleneck, and six to eight edges are 25 to 30 ms away, one way. No such shape was among the tuning seeds.
The edges' credits overreact to the gateway's backlog there. Counting a quarter of its wait beyond 10 ms, in place of all beyond 30 ms, gave 100% goodput in five of
those six cases and 87% in the sixth. It also raised seed 2's early p99 from 63 to 122 ms, above the test's limit. See [smooth credits](#smooth-credits).
When all merchants flood, the first seconds miss in most shapes, because a merchant at half the fair rate cannot yet be told from one above it.

## Smooth credits

The misses above had two causes, which a trace of the limits showed.

- The edges' credits were the limit **minus** the gateway's backlog, so they reached zero. While nothing leaves an edge's queue, its fair rate is zero too,
  and every merchant beyond its burst of 8 waits. They are now the limit times 10 ms / (10 ms + backlog), and a fifth of the backlog steers the limit.
- A shard's limit took 2.5 s to fall from its value at rest. An intent waits for the store's loop twice, and half of the second wait was taken for a slow
  commit, which raised the target. It now counts as delay, beyond 50 ms and as far as the round trip shows it.

Extra p99 in ms for one merchant at three times the capacity, from 2 to 6 s, on tuning shapes whose stores are the bottleneck:

| Version | Shapes | Lowest goodput | Worst p99 | Decision |
| --- | --- | --- | --- | --- |
| Before | 6 | 67% | 982 | |
| The backlog does not steer the limit | 6 | 85% | 1,124 | No |
| A quarter of the backlog steers it | 6 | 87% | 664 | Not enough |
| Separate credits for merchants within their share, which no backlog reduces | 5 | 100%; 81% when all flood | 541 | No. The guess that only the light merchants starved was wrong |
| Scaled credits | 8 | 99% | 219 | Kept |
| Those, and the store's delay always counted twice | 8 | 99% | 96 | No: it failed two tests with jitter and with commits in bursts |
| **Those, and twice only beyond 50 ms** | 8 | 99% | 68 | Kept |

Seeds 201 to 216 were not used for tuning. Each cell has the median, the worst, and the number of shapes over the target of 100 ms.

| Flood | Version | Lowest goodput | p99 in the first 2 s | From 2 to 6 s | From 6 to 12 s | Failed checkouts |
| --- | --- | --- | --- | --- | --- | --- |
| One merchant | Before | 100% | 215, 1,179, 16 | 41, 700, 2 | 34, 51, 0 | 0 |
| | After | 99% | 211, 935, 16 | 44, **431, 1** | 36, **450, 1** | 0 |
| All merchants | Before | 99% | 1,064, 2,571, 16 | 506, 1,590, 14 | 56, 288, 5 | 722 |
| | After | 99% | 1,088, 2,185, 16 | 486, **1,439, 13** | 70, **635, 5** | 490 |

None of them has distant edges in large number before slow stores, so they show no gain in goodput, and the worst late p99 is worse than before.

## A burst is not a queue

On separate machines, with 32 edges 30 ms away, a new gateway's credits stayed at a quarter of their later value while it compiled, and its loops used 45% of a core.
Credits return together, so a loop serves a burst and then waits for a round trip. That idle time counted as one sample, whatever its length.

The model has 32 such edges and two gateway loops that pause for 30 or 50% of the time, in four patterns with two seeds each. It does not fall as low as the real run.

| The loop's delay | Use of the remaining capacity, 2 to 8 s after the takeover | Lowest goodput beside one flooding merchant | Decision |
| --- | --- | --- | --- |
| Each sample counts once | 75 to 94% | 99% | |
| The minimum of 30 to 60 ms | 87 to 97% | **80%** | Only for the shards' credits. Its lag makes the edges' oscillate |
| The same, less 30 ms after a takeover | 81 to 98% | Not run | No: a storm at 1.4 x cost up to 1.3 s |
| **Idle time weighs by its length** | 79 to 94% | 100% | Kept |
| That, and no decrease within 250 ms of idle time | 80 to 96% | **87%** | No; commit a210d598 |

The gain in the model is small. `EdgeCreditsTest` has the pattern of the real run, which has not been repeated with this change.

## On real processes

c9e7cfab, on the same kind of machine and with the same options as above. No run of `heavy-merchant` moved an epoch, a leader or a follower.

| Run | Failed checkouts, s | Others' p50 / p99, ms | Heavy merchant served, in time | Idle in the worst second | Stolen |
| --- | --- | --- | --- | --- | --- |
| `heavy-merchant`, the machine's first run | **1.817** | 216 / **7,264** | 94%, 1.2% | 4% | 1.2% |
| `heavy-merchant` | 0.053 | 373 / **1,822** | 80%, 2.6% | 2% | 0.08% |
| With 50,000 renewals a second of saved cards | 0 | 256 / **627** | 100%, 100% | 5% | 0.03% |

**The p99 is missed.** In the second run, the generator itself lagged by up to 1.1 s for five seconds. From the sixth second the others' p99 was 560 to 840 ms.
The heavy merchant's generator lagged by 3.8 s, which explains part of its late payments. Where the others' time goes was not measured. The guess is that each of
about fifteen hops waits for a core, while no single loop's delay is far above its target. This incident needs its generator on another machine.

`kill-active` with 36,000 retries a second from pools saturated the machine: 1% idle, a generator lag of 12 s, 65 in-sync changes and 10.8 s of failed checkouts. It shows nothing about the release.
Two first calls ended pending.

One run on a busy machine stopped all four gateways for 26 ms in 28, with one loop each. Small merchants sent 150/s, and one merchant 2,800/s for 15 s, of which about 600/s were served.
No small merchant's payment was unserved. Their p50 and p99 were 250 and 540 ms after the flood, 380 and 665 ms from its fifth second, and 770 and 4,100 ms in its first two.
They were normal within 3 s of its end. With all six stores stopped for 30 ms in 32, none was unserved either, with a p99 of 2.2 s at first and 0.8 to 0.9 s later.

[Alternating runs of a takeover with retries](release-order.md#on-real-processes) show no regression from the weighted idle time.

## Still open

- The first seconds of a flood, and the p99 on one saturated machine.
- Nothing forbids the removal of a follower under overload. It only stopped happening in three runs.
- An edge whose own CPU is saturated by HTTP/1.1 sheds nothing.
- Sessions get equal credits, so an edge that has far more light merchants than the others gets too few in an overload.
- A flood's backlog is held oldest first during a takeover, beside the other merchants' requests.
- The gateways' list of heaviest merchants does not count what the edges refuse.
