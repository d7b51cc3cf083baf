# Recovery at an acquirer that only the standby reaches

## Problem

A model-run tester cut only the active site's link to host `e`, across its cutoff. The standby reached `e` throughout. 11 of 18 sales in doubt got 402
and settled: the resolver failed them after 8 minutes, and could send neither an inquiry nor a void. The epoch moves only if the active site reaches under half
as many acquirers as the standby, and the status said `served`. The simulator had no such fault: `gateway_link` always left each site a working gateway.

## Options

Only the chosen option was built. The others were judged by reading.

| Option | Judgement |
| --- | --- |
| Switch over when the standby reaches strictly more acquirers | Small, and it also restores captures and refunds. It does nothing when each site lacks another acquirer, and nothing for a link that answers heartbeats and loses calls. A flapping link moves the whole cluster, so it needs a hold-down, during which the fault is back. An acquirer that restarts, and accepts the standby's connection first, looks the same. |
| Switch over to the site that reaches the acquirer with the most urgent backlog | It covers both sites lacking one only by alternating between them, and the witnesses would have to know backlogs and cutoffs. |
| Give the acquirer's duty to a gateway of the standby | That gateway would fetch calls and run closes, so it needs a lease, and E2 would have to wait for both sites. |
| **Forward single calls through a gateway that reaches the acquirer** | It is chosen for each acquirer and each call, so two different cuts and flapping need no policy. No payment at another acquirer notices it. |

## Design

`FailoverPort` wraps the port of recovery and settlement, so every inquiry, void, list, upload, close and report uses it. It forwards while the loop's own link is down, and for 30 s
after five consecutive calls on it got no result. It polls the other gateways' loops only then, so a healthy cluster sends no message.

Authorizations, captures and refunds are never forwarded. The resolver's "not found" rests on every sender having stopped when the epoch ends, and an authorization holds a card.
Routing avoids the acquirer, and captures and refunds stay deferred, so the status says `partly_served` and names the link.

**Why the amended E1 is as safe.** The lease is checked when the call leaves the active gateway. The forwarder is then a part of the network with a delay below 1 s, and the protocol
already tolerates a network that holds any of these calls until a cut heals: a void is committed before it is sent (P4), and a batch id is closed once (S2).

- *Deadline.* The forwarder's status carries its own monotonic time, and the call must be written within 1 s of that. No two clocks are compared, and a paused forwarder drops what it finds afterwards.
- *Once.* The forwarder remembers each id until its deadline, and a restart changes its incarnation. A copy gets no response: `NOT_SENT` would be false if the first copy was written.
- *Rate.* The active loop paces. The forwarder also admits at most the acquirer's limit in 1.03 s, because a stall of the link or of its loop delivers calls at once.

## What went wrong on the way

- The forwarder first refused excess calls with `NOT_SENT`. Five of those counted as a failed link, the calls moved to a second forwarder with an empty window, and the acquirer saw 57 inquiries in a second
  at a limit of 50. It now answers `RATE_LIMITED`, which pauses the sender.
- The duty preferred a gateway that reaches the acquirer to one that reaches every shard leader, so with both faults one shard's strays were never voided. Forwarding replaces the first link and nothing replaces the second, so the order is now reversed.
- The witnesses computed exclusions only for acquirers that some active gateway reaches. The first 300 schedules with the new fault found that: the duty stayed at a gateway that was cut off from a store.

## Tests

`CallForwardingTest`, the schedules' fault `site_link`, and the planted bug `FORWARD_NO_CALL`. In every simulated run `ForwardingChecker` permits a write without a lease only once
for each request of a lease holder, and within 1 s of it.

On real processes the tester's script passes (one run): none of 16 sales in doubt got 402 and settled. The 9 that had reached `e` were approved, the epoch did not move, and no refund or exception followed.

Of 1,200 random settlement schedules and 600 with `site_link`, a restore and cluster faults, one failed. Every disk of the active site was rolled back while the standby reached no acquirer, so neither site could serve.
The cut was meant to end after the cutoff, but the schedule ended it only after its wait for redundancy. A timer now ends it, and that seed passes. The active site did not
rebuild that shard from the standby's stores in the meantime, which is [an open bug](bugs/bug-emptied-site-needs-takeover.md).

## What remains

- If the link between the sites is cut as well, no path exists. A path through the third location was not built.
- A site whose gateways all lack the acquirer waits for an operator's switchover to send captures and refunds.
- A change of link within a second of a stall can exceed the rate limit once. The acquirer refuses those calls, and they are repeated.
- Forwarding starts at format 4, so not during an upgrade from 0.3.0.
