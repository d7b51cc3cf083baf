# A poll from an id that no list had shown skipped items

## Symptom

[List cursors](../list-cursors.md) recorded it as a limit. It was reproduced in a test: with a payment's own id as
`ending_before`, later payments on a leader with a slower clock were never listed.

## Cause

A list made the shards' times pass only the newest item of its page, and an empty page has none.

## Fix

A list also makes every shard pass its cursor's time. From its first use as a cursor, nothing appears behind an id.

## Test

`ListPollingTest.putsNothingBehindACursorThatNoListHasShown` fails without the fix. It sets the query's minimum time
itself; the line of `ListParameters` that sets it for a request has no test. There is no script.

## Cost

The first poll with such a cursor can cost one journal entry in each shard.

## Still open

A payment that is created between an id's response and its first use, on a shard whose clock is behind by more than
that payment took, is still dated before it. `putsNothingBehindAnIdBeforeItsFirstUseAsACursor` is expected to fail.

No fix is local to a shard or a gateway. Let X be answered from shard 1, and Y then be sent through another gateway to shard 2, whose clock is
2 s behind. If no message passes between them, both shards see what they would see with right clocks and Y sent
a second before X. The two histories need opposite orders, and a list sees the same records. That leaves:

| Fix | Cost |
| --- | --- |
| Each response waits until every shard has committed its time | One stalled shard stops all payments, against the promise that it delays only its own |
| Each response waits out the clocks' tolerance | Seconds on every payment |
| A poll also returns what is up to that tolerance behind its cursor | Repeated items, against the meaning of `ending_before` |

So a fix exists only by breaking another promise. None was built. A poller that takes its first cursor from a list is not affected.
