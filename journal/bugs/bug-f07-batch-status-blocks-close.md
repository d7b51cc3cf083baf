# A failing batch status call blocked the whole close

A model-run tester found this on real processes. The list was never read, duplicates settled, and no exception was raised.

## Cause

The coordinator, the submission, the clock, the timeouts and the refunds of strays all repeated that one call without a deadline.

## Fix

The status is asked once, with the call timeout. Without an answer the steps run anyway, since a repeated close ends with `DUPLICATE`. `AcquirerProbe` gets the time and
the sign of life from the status, the list or the final report, whichever answers.

While a gap is unsearched the status is still awaited, because a lost history may have closed the batch or a later one. That wait raises no exception; the status shows
`searching_gap`. The shards' refusal in the margin and `StraySweep` do not depend on it.

## Tests

`CutoffDeadlineTest.closesOnTimeWhileTheBatchStatusCallFails` failed before the fix. `LostHistoryTest.uploadsNoCaptureThatAnEarlierBatchSettled` used this bug to
stall a close. It now stalls it with rejected close calls, and has the same assertions.

In the script's rerun, 12 duplicates were voided in the margin, none settled, and the next batch was open.

## Cost

One probe a second while an acquirer does not answer.
