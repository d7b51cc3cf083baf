# A refund that got a final 400 was paid

## Symptom

Two model-run testers found it on real processes. A refund of an uncaptured or pending payment waited in a paused
gateway or a cut link. Its replay got 400, the payment changed, and the first attempt was then admitted. A review
added direct clients, captures and cancellations (H2).

## Cause

A rejection leaves the key unused, and nothing told an earlier attempt from a new request.

## Options

| Option | Objection |
| --- | --- |
| Commit the rejection under the key | The key must stay usable |
| Withhold the 400 at the edge until the first attempt expires | Misses direct clients |
| Delay every such 400 by an attempt's lifetime | Seconds of latency in plain use, and an expiry needs a shared clock |
| Remember rejections only in memory | A new leader would have to refuse every request that a takeover held |
| **Mark the key in the journal, and compare ages** | One journal entry for each rejected key |

## Fix

Rule P9. Before a rejection that a later state could lift, the leader commits a mark for the key's hash, and notes the
time (`RejectionFences`). It answers a later valid request for a marked key with `CHECK_ARRIVAL` and the age of that
time, or of its term. The gateway goes on only if its request is younger, and otherwise answers 503. A delayed
`BeginIntent` lacks that confirmation and writes nothing.

The age runs from the arrival at the edge, which converts it to the gateway's clock from the latest status.
`ArrivalClock` dates a request that follows a pause of its loop to the start of the pause.

## Test

Five cases of `FinalRefusalTest`, `RequestDispatcherTest.countsAPauseTowardsTheAgeOfTheRequestsThatFollowIt` and
`EdgeDispatcherTest.tellsAPausedGatewayWhenTheRequestArrivedAtTheEdge` fail without the fix.

| Rerun | Refunds that got 400 | Paid |
| --- | --- | --- |
| Pause, through an edge | 60 | 0 |
| Cut, through an edge | 200 | 0 |
| Pending payment, through an edge | 103 | 0 |
| New script: a direct client retries at another gateway | 48 | 0 |

In the last run all 48 delayed requests got 503, and all 48 keys were accepted afterwards. Captures and cancellations
were tested only in `FinalRefusalTest`.

## Cost

It needs format 3, so the bug remains until an upgrade ends. A rejected key costs one journal entry and a stored key
of 9 bytes, and gets 503 while the journal is at its quota. Every capture, cancellation and refund reads one more
entry. A marked key costs a further round trip, and gets a 503 if it was held across a change of leader, was forwarded
in a switchover, or shares one of 4,096 buckets with a key that was just rejected. Three messages have new fields.

## Review of the fix

A model-run tester saw, by reading, that a pipelined HTTP/1.1 request was dated when it was parsed. Its age now counts
as unknown, so it gets 503 for a marked key. `BufferLimitTest.marksOnlyTheRequestsThatWaitedBehindAnother` tests the
detection; it was not shown on real processes.

The tester also asked whether a marked key always gets 503 behind an edge of 0.2.0, which sends no arrival time. By
reading, the two never meet: an older edge keeps the cluster below format 3, and afterwards no node accepts it.

## Limits

A request that waits before Lantern can see it looks like a new one: in the merchant's network, in a load balancer, in
a pause under 150 ms, or unread on a throttled connection. No server can tell those apart without consuming the key.

A 401 after a key's revocation on a direct connection is not fenced. That was not reproduced. The gateway's validation
has [its own fence](bug-reused-key-with-invalid-parameters.md).
