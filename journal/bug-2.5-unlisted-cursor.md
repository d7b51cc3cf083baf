# A poll from an id that no list had shown skipped items

## Symptom

[List cursors](list-cursors.md) recorded it as a limit. It was reproduced in a test: with a payment's own id as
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
that payment took, is still dated before it. Preventing that would take a round to every shard before each response,
or a wait as long as the clocks may differ, which is seconds. Neither was tried.
`putsNothingBehindAnIdBeforeItsFirstUseAsACursor` shows it, and is expected to fail.
