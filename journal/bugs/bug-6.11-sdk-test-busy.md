# The SDK test got 503 beyond its retries

## Symptom

CI once refused a commit because `StripeSdkIT` got "The answer depends on a pending capture or refund" until the SDK
gave up. That run's logs were not available, so the cause is inferred.

## Cause

The message had that wording only from 712fb54 to 7f0b4c9. The examples finish each capture and refund before they
send the next, so none of them can depend on a pending one. The other source of that answer was a journal gap that had
not been searched.

From bec44c5 to 940bb1c, the command with which a list advances a shard's time recorded such a gap, and a gap refused
the cancellation of every older authorization. The test runs four programs at once across its takeover. One program's
closing lists could thus fall between another's authorization and its cancellation.

With the check of 940bb1c removed from today's code, one list made a cancellation in the simulator get that 503 for
the whole 300 s of the experiment, under each of the six contracts.

## Fix

940bb1c had already fixed it, without naming this failure. Nothing was changed.

## Test

`GapSearchTest.recordsNoGapWhenAListAdvancesTheJournalTime`.
