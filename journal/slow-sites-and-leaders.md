# Slow sites and slow leaders

## Problem

The witnesses replaced only what was silent for 0.6 s. Model-run stress tests of release 0.3.0 at 12,000 payments/s found:

| Incident | Effect |
| --- | --- |
| The active site runs a quarter of the time for 50 s | No takeover, and 41 s of traffic failed |
| One active store runs a tenth of the time | p99 of 15 to 29 s, and the status said `ok` |

The first figure depends on spare capacity. On an idle 32-core machine, stalls of 300 ms in 400 cost that release only 0.21 s, with a p99 of 2.4 s,
and killing the site cost 0.89 s. So a move must be cheap, and a false one must be rare.

## Which evidence

Overload also makes a site slow, and moving it to an equal site cures nothing. The evidence for an epoch must therefore be independent of the load.

| Evidence | Decision |
| --- | --- |
| Lateness of a 20 ms timer on the control loop | Used. That loop serves no payment. The collector's pauses are subtracted, because they grow with the load |
| Age of the open journal write, and of the witnesses' outstanding responses | Used from 100 ms on. The same timer samples them, so overlapping causes count once |
| A report's silence at the witness | Used as the stall that has not ended. A node can report a stall only afterwards |
| Lateness of the 100 ms report timer | Rejected without a run. It costs no wake-up, but locks onto periodic stalls: with 75 ms in 100 it can always be on time |
| Cumulative stalled time in each report | Landed first, then replaced by a list. A long pause and a short one in the same report looked like two long ones |
| The edges' probe delay; end-to-end latency | Rejected for the epoch without a run. Worker loops answer the probes, and the idle standby always wins that comparison |
| Intent latency at the gateways | Used only between the leaders of one site, which have equal load |
| Synthetic payments at the standby | Not built. They would show that the standby is prompt while idle, which its own stalls also show |

A store is compared by its fastest shard. Each store follows in shards that others lead, so with the mean one slow store would make all three look slow.
Its shards move one at a time, and only while it remains an outlier, so an overloaded store cannot push all of its load onto its peers.

The first version handed shards only to in-sync members. A model-run tester showed that a leader with starved workers reads acknowledgements late, removes its prompt neighbor
and then keeps its shards for good. A store whose log is within 500 entries now qualifies too. If the late store leads every shard, it has no peer, so that neighbor gets
a shard back first (`SlowLeaderSuccessorTest`).

## Thresholds

The longest stall is left out of each total, so one pause keeps the timing of [the lease](lease-length.md). A peer's single stall does count in its favor.
Otherwise two sites that stall out of phase would each look slow in turn.

The rules were chosen for stalls of 75 ms in 100, 300 in 400 and 750 in 1,000. The simulator then drew other patterns (`bin/simulate SEED COUNT slow`).

| Version | Schedules | False moves for slowness | Other failures |
| --- | --- | --- | --- |
| 0.4 s in 1.5 s, or 0.7 s in 4 s | 400 | 1, with 10% of the active site's time stolen in slices of 30 ms on average | 3 single pauses of over 1.1 s moved the epoch by E3, as before. The scenario now stays under 1 s |
| **0.5 s in 1.5 s, or 1.1 s in 4 s** | 300 | 0 | 2 moves later than 3 s plus two periods, at about 45% stalled time. 1 takeover by E3 with 29% loss at both sites |
| The same | 2,000 | 0 | 4 moves later than 3.5 s, at about 61% starvation where the trace was read |
| The same, with two-path commits | 1,200 | 0 | 1 move later than 3.5 s, at 80% starvation in slices of 31 ms |

The deadlines of the schedule were widened after the late moves, and lossy links at both sites were taken out of it. The stricter rule buys its lack of false moves with that delay.
One late move was a bug: the reason held for one tick only, and the drain then waited for the acquirers as an operator's does. The reason is now remembered for 5 s.

## The move

A full drain waits for the slowest acquirer call, and holds every new request meanwhile. That alone takes most of a checkout's 3 s.
An immediate revocation voids the payments that have an intent and are not sent yet. So the site drains for 0.4 s, and its gateways pass the acquirers' later answers to the new leaders (P4).
A gateway that is silent for 0.6 s is not waited for, so long stalls lead to a plain takeover.

One run each of `lantern bench incident slow-site --rate 2500 --duration 10`, with stalls of 300 ms in 400, small JVMs and a load average of about 55:

| Drain | Failed checkouts, in seconds of traffic | Added p99 from the third second | From the fifth |
| --- | --- | --- | --- |
| One tick | 0.34, all voided | 183 ms | 146 ms |
| **0.4 s** | 0 | 1,191 ms | 148 ms |
| 1 s | 0 | 1,362 ms | 144 ms |

The new leaders must not wait for the old site's stores. The view lists slow stores, and leaders keep them out of their sets.

## Real processes

One run each, at 2,500 payments/s over HTTP/2 through the edges, without the optimizing compiler and before two-path commits. The machine's load average was 65 to 120 on 32 cores, so the times are noisy.
The start of each fault is known only to about a second.

| Fault | Move | Failed checkouts, in seconds of traffic | p99 is back to its former level after |
| --- | --- | --- | --- |
| Site a stalls for 300 ms in 400 | Drain, then epoch 2 | 0.05, all late | About 4 s |
| Site a stalls for 750 ms in 1,000 | Takeover | 0.19, of which 0.08 voided | 4.5 s |
| Site a's 5 processes share 2 cores with 16 busy loops | Drain, then the leases expired | **1.73**, of which 0.37 voided | About 6 s |
| One store stalls for 190 ms in 200 | Its four shards at once | 0 | 4 s |

None of these runs had another move for slowness. With two-path commits, a store that stalled for 190 ms in 200 gave a p99 of 311 ms, against 296 ms before the fault and 273 ms with the store killed. Release 0.3.0 gave 5.8 s.

## At peak

`lantern bench incident` at 12,000 payments/s on an idle 32-core machine, one run each, at ea7a2c19. That commit has other changes too, such as two-path commits.

| Incident | Failed checkouts in seconds: 0.3.0, now | Added p99 from the third second | Moves |
| --- | --- | --- | --- |
| `slow-site` | 0.21, 0 | 395 ms, and 131 ms from the fifth | One epoch |
| `slow-leader` | 6.4, 0 | 151 ms | Five leaders |
| `slow-follower` | Now 0 | 146 ms | None |
| `heavy-merchant`, which left 3% of the machine idle | Now 3.4 | 10.2 s | None, as overload requires |

## An old verdict on the only successor

A store that had granted intents late got no shard for up to 16 minutes, even from a leader that stalled. It now succeeds a stalling leader at once, after any prompt store. It succeeds a late leader
if it was last measured slow over 30 s ago, so two late stores exchange a shard at most that often. Both cases in `SlowComponentTest` failed before.

## A site that barely runs

Not fixed. One run each at 1,500 payments/s, with small JVMs on a shared machine:

| Site a | Stolen time | Failed checkouts, in seconds | Observation |
| --- | --- | --- | --- |
| Stalls for 480 ms in 500 | 18% | 0.02 | |
| Stalls for 97 ms in 100 | 15% | 1.7 | Checkouts failed before the fault too. The drain began after 1.1 s, the revocation after 1.6 s and the next epoch after 2.7 s |
| Shares one core with 8, or 24, busy loops | 3%, 5% | 0 | **Nothing moved in 10 s**, at an added p99 of 1.2 s, or 1.8 s. The scheduler probably runs the control loop promptly, since it mostly sleeps |

Ending the leases during the drain would save at most 0.4 s of holding, and held requests were not what failed. The payments that the site accepts during the 1.1 s of detection are the likely cost,
so the edges would have to hold earlier. Starved workers beside a prompt control loop need other evidence, such as their run-queue wait while the process uses few of its cores.

## Limits

- A site that barely runs costs more than a dead one. The acquirers' answers wait in its sockets as they do in a dead site's, and it accepts payments for longer.
- Stalls of under 150 ms that take less than about 30% of the time move nothing, nor do delays of under 25 ms each. If they take capacity that the load needs, that is treated as overload.
- Heavy packet loss at both sites can silence one for 1.5 s, and E3 then moves the epoch.
- A link that is slow only between the edges and the active site is not measured.
