# Slow gateways and edges

## Problem

An edge chose the gateway loop with the fewest open requests, and avoided one only after 250 ms of silence. Open requests
mostly measure the acquirers' time, so a gateway that stalled for 0.2 s at a time kept its share. On separate machines one that had lost half its CPU
kept 30% of the traffic. A slow edge kept all its connections.

## One detector

`common/health` serves the edges, the witnesses, the shard leaders and the acquirer router.

| Statistic | Why not, or why |
| --- | --- |
| Mean of a window | Stalls of 200 ms in every 2 s add 10 ms to it, and decide the p99. |
| Maximum of a window | One collection marks the peer for the whole window. It cannot tell one stall from many. |
| The time for which the peer was worse than the others, forgotten at a fixed rate | Chosen. Any duty cycle above that rate adds up, and the caller chooses how much evidence a move needs. |

The first two were rejected by arithmetic, and not built. Two parts changed after the first version:

- **An ejected peer is idle and looks perfect between its stalls.** Short pauses of the loaded peer would eject that one too, and then both get work.
  An ejected peer therefore counts with a quarter of the latency that ejected it. With all of it, two peers that stall equally but in turn would leave the first one marked.
- **Error ratios were removed.** The acquirer router did better with a cumulative sum ([acquirer-weights.md](acquirer-weights.md)), and nobody else has errors.

## Gateways

The delay until a gateway takes a request is the round trip of a probe. A timestamp for each request would give more samples, but
a gateway acknowledges only with its next message, so at a low rate that would measure the acquirer. The gateway reports its intent latency itself,
since a message for each intent would add half to the session's traffic.

Hedging was not built. A request whose intent has committed at the stalled gateway cannot finish elsewhere, and those are most of its open requests.

## Edges

Edges have no links to each other, so the gateways relay their lag. A false move costs a handshake for each connection, and a reset for a request that crosses a close.
The rule changed three times in simulation:

| Version | Failure |
| --- | --- |
| The first late sample of a long stall counted its whole interval | One pause of 3 s closed every connection |
| Leave as soon as the own lag is four times the other's | With equal stalls in turn, the first edge left. What it knew of the other was from before its own stall. It now waits for four samples |
| Lag above 30 ms counts; the other edge reports its mean of 2 s | With a tenth of the time stolen at both edges, in pauses of 20 ms on average, the four loops evicted 424 times in 600 s. With 60 ms, and a mean of 30 s as well, never |

One stall is never enough. So an edge leaves just after its second long stall, which misses the third second if the period is over about 1.3 s.

## Results

Real processes on a shared 32-core machine with a load average of 45 to 80. One run each, so the figures are noisy. "After" is a30fd055, whose edges still counted lags from 30 ms, and "before" is its parent.

```sh
lantern bench incident NAME --stall-ms S --period-ms P --rate 500 --merchants 1000 --warm-up 12 --duration 15 \
  --light-jvm true --gateway-workers 2 --store-workers 1 --stand-in-threads 1 --acquirer-lag-scale 0.05
```

| Incident | Stall / period, ms | Added p99 from the third second: before | After | Failed checkouts after, s |
| --- | --- | --- | --- | --- |
| None | | 175 to 191 | 179 to 190 | |
| `slow-gateway` | 200 / 400 | 549 | 182 | 0 |
| `slow-gateway` | 94 / 100 | 612 | 170 | 0 |
| `slow-edge` | 200 / 400 | 498 | 196 | 0.002 (one reset) |

In simulated time, with the real edge and `EdgeService` and a scripted gateway, 100 random patterns were drawn: stalls of 50 ms to 2 s, at duty cycles of 3 to 97%.
The gateway's thresholds were not tuned to them.

- A stalling gateway added over 90 ms to the p99 in 5 of them. Those had periods of 7 to 18 s, longer than a first ejection.
- An edge with stalls above 90 ms left within 1.75 s, or 0.3 s after its second stall, in all but 11. Ten of those had stalls below 230 ms or ran for under 80 ms
  between stalls, and left after 1.8 to 8.4 s. One with a period of 18 s never left.

False moves, with a tenth of the time stolen from both gateways and both edges in pauses of exponential length, for 600 s:

| Mean pause, ms | 2 | 5 | 10 | 20 | 40 |
| --- | --- | --- | --- | --- | --- |
| Seconds in which an edge loop avoided a gateway | 0 | 0 | 0 | 21 | 410 |
| Seconds in which an edge loop evicted connections, summed over four loops | 0 | 0 | 0 | 0 | 656 |

## Not done

- An edge does not notice a lossy link of its own. Its probes' delay to the gateways of both sites would show it.
- The intent signal was tested only with scripted latencies.
