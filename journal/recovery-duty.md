# Who recovers at an acquirer, and in which order

## Problem

A review with the simulator found three ways in which a failed sale settled:

- The duty for an acquirer followed the list of live gateways alone. A gateway that had lost the
  acquirer or a store kept it, and 33 sales that were reported as failed settled.
- Resubmitted captures shared the inquiry limit and counted as urgent. 26,000 of them delayed the
  inquiries that voids at `d` need, and 35 failed sales settled.
- Gateways counted only their own payments against the cap, so several takeovers queued 9,850 payments
  at `f`, whose cap is 7,350. The oldest reached the 8-minute void.

## The duty

Only the chosen option was built.

| Option | Judgement |
| --- | --- |
| A lease from the first payment shard's leader | It sees each loop's own connection, but one shard's election would stop recovery for all shards. |
| The witnesses assign each acquirer, and keep the assignment | They know no acquirer's position in the configuration, and the first gateway to report would get all six. |
| **The witnesses exclude gateways, and the old function skips those** | The reports already hold both facts. Without exclusions both releases agree, so an upgrade needs nothing. |

An exclusion needs a better peer, so an outage of the acquirer moves nothing. It takes 1 s and ends after
30 s, because a move restarts a close. A new sender waits 500 ms, which keeps the two from overlapping.
Reachability is per gateway, not per loop: a loop that alone loses its connection keeps the duty while it
reconnects.

## The order

A priority inside each shard is not enough. The sender visited shards in turn, so one shard's voids got a
twelfth of the rate while the others had cancellations. Each response now carries the rank of the shard's
next call, the sender fetches from the best, and it refreshes the ranks once a second.

Strict priority lets items that always fail starve the rest: at `e`, 960 refused voids with a 16 s backoff
fill the limit. A void therefore drops a class after three failures of its own. Results that say nothing
about the item, such as an unreachable acquirer, do not count, or an outage would erase the order.

"Oldest first" has the same weakness: the oldest payments at `f` would be asked about every 7.5 s while
they are still invisible. An inconclusive answer therefore moves an operation behind those that exist by then.

## The inherited backlog

Publishing the backlog to the gateways needs a new message and is always late. The leaders know the exact
number, and could already make a gateway pick another acquirer. Each refuses payments beyond its share of
the cap, but only while that acquirer has something in doubt, so uneven shards refuse nothing in normal
operation. `ResolutionTest` offers 3,300 payments before each of four takeovers in two minutes. Without the
refusal it voids approvals, and with it none.
