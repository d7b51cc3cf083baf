# A delayed close settled a skipped batch twice

A model-run review recorded the risk, and a model-run tester showed it on real processes: a deposed site's close arrived 100 s late, and charged the whole batch again.

## Cause

The id was skipped even if the acquirer refused to empty its parts, and was never checked again. Emptying alone is not enough either: a delayed upload can refill a part.

## Fix

Before a batch is uploaded, each skipped id before it gets one more, empty part. Every earlier close then names too few parts, and is refused. If the id turns out to be
closed, its lines are left out of the upload, and its report is matched with the new batch's. Ids that release 0.2.0 skipped are fenced too, if their lines have not settled yet.

## Tests

`RefusedBatchTest.settlesOnceIfTheCloseOfASkippedBatchIsDelayed` failed before the fix, for a close before and after the next batch.

In the script's rerun, 0 of 9 approvals settled twice.

## Cost

Each withdrawal sends part id 0. A model-run tester showed a regression of the first version: an acquirer that rejects every upload under one id also rejects its fence, so the next batch
waited for `mark-approved`. A terminal-capture close is now announced in the journal first (format 3, one more commit), and for an id without that a refused fence is ignored, unless the ledger has ever had a gap. Such an id keeps any parts that it had, so a later close by hand could still settle them. The test is
`needsNoFenceForABatchIdThatNeverHadACloseCall`. In the rerun of the tester's script, the next batch settled without a command. If a close was sent and the fence is refused, the next batch still waits for that command.
A restore that loses the skip finds the id fenced, and skips it again at the next close.
