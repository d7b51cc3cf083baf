# Adaptive weights and timeouts for acquirers

## Problem

A degraded acquirer cost more than a dead one. The circuit breaker opened at 8 failures of 16 and closed after three decisions,
so an acquirer that rejected 15% of its calls kept its whole weight, and 3.85% of all payments failed. With that acquirer down, none did.

When every acquirer answered in 3.2 to 4 s, each payment timed out at 3 s and held a slot of the P7 cap until an inquiry could have
resolved it, although its response came within a second. 97% of payments were refused.

The target: one acquirer that is slow, or fails 5 to 50% of its calls, costs at most 0.3% of payments after the first 5 s.

## Decisions

- **One evaluation for each gateway.** At 600 payments a second on eight loops, a loop sees 6 calls a second of the smallest acquirer, and
  at 5% one failure in 3 s. Loops add to shared counters, and whichever loop gets the lock without waiting evaluates them.
- **Latency uses the shared `OutlierDetector`,** on the time by which the mean exceeds the acquirer's own `max_latency_ms`. Raw latency
  would eject `f`, whose normal 1.5 s is over three times that of `a`. A slow acquirer within its contract keeps its weight.
- **Errors use a cumulative sum** (`FailurePenalty`), in which a failure halves the weight and 1,000 payments double it. That fixes the cost
  at about 0.1% of payments without an estimate of the error ratio, which is poor just when the acquirer gets few calls.
- **The baseline is the best acquirer,** by the upper bound of its error ratio. A median would not move anything when four of six fail.
  The upper bound keeps an acquirer with few calls from looking perfect.
- **A degraded acquirer gets shorter runs.** A busy loop routes up to 128 payments with one draw, which would make each probe a burst.
- **Payments in doubt are a queue of references.** A counter cannot tell whether a late response belongs to a payment that the
  assumed inquiries have already taken off, and would free its slot twice.
- **The timeout of an authorization grows by at most the send deadline.** The shard's deadlines already include those 4 s, so no store changes.
  A fixed timeout of 7 s would delay the inquiry about every lost response by 4 s.

## Options for errors

`SimulatedSite`, two gateways of four loops at 600 payments a second, with seeds that the tests do not use. The figures are the
percent of all payments that were rejected or timed out from second 5 to 35, as the worst of 20 seeds for the sum and of 10 for the ejection.
The ejection is `OutlierDetector` on `PeerSignal`'s error ratio: time constant 3 s, margin 1%, ejection of 5 to 30 s, least weight 1/256. It was not tuned further.

| Fault | Cumulative sum | Ejection |
| --- | --- | --- |
| `a` rejects 2% | 0.41 | 0.19 |
| `a` rejects 5%; 15%; 50% | 0.17; 0.12; 0.15 | 0.06; 0.09; 0.11 |
| `f` rejects 5%; 50% | 0.21; 0.16 | 0.09; 0.09 |
| `a` loses 15%; 50%; 100% of its responses | 0.14; 0.17; 0.24 | 0.27; 0.33; 0.39 |
| `a`; `f` takes 3.2 to 4 s | 0.06; 0.25 | 0.10; 0.41 |
| `a`; `f` takes 9 to 11 s | 0.30; 0.25 | 0.19; 0.48 |
| All take 1.5 to 4 s | 0.03 | 0.71 |
| In that case, the least share of an acquirer's usual traffic | 0.71 | 0.01 |

The wrong guess was that ejection would do badly everywhere. It is better for rejections, which show at once. A timeout shows after 3 to 7 s, and by
then a linear return has sent much traffic. The sum meets the target in every case, so it was chosen. At 12,000 payments a second it costs at most 0.04% (one seed).

## Known weaknesses

- An error ratio of 1 to 2% is mostly tolerated: `a` at 2% costs 0.32% on average at 600 payments a second.
- When all acquirers lose the same share of their responses, the weights oscillate. Failures arrive 3 s after their calls and successes
  sooner, so a falling weight raises the measured ratio. Over 30 s the least share was 0.33 of the usual one. A baseline that falls slowly
  raised that only to 0.49, and was left out. No more payments fail for it.
- Only authorizations get a longer timeout. An inquiry still times out at 3 s, in the store as well.
- A rejected payment is not rerouted, because its intent names the acquirer (P1).
