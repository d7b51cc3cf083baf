# A refused upload blocked the voids of duplicates

A model-run tester found this on real processes. While `f` rejected uploads, no duplicate was voided. A model-run review added that an upload or a close answered with 401 or 429 was repeated without a limit, and raised no exception.

## Cause

The reconciliation followed the upload, and `callAcquirer` hid those two statuses from the count of failures.

## Fix

`StraySweep` voids the strays whatever the upload does. A postponed close counts as a failure, and so does a part from its sixth consecutive postponement. The upload
continues meanwhile, because a restart at each rate limit might never finish; only a skip ends it.

An upload that a damaged replica suspends (a digest mismatch) no longer blocks the voids either. It still has only its log line and `cutoff_at_risk`:
a skip would move the damaged lines and hide the difference.

## Tests

`CutoffDeadlineTest.voidsDuplicatesBeforeTheCutoffWhileUploadsFail` and `RefusedBatchTest.reportsAndSkipsABatchWhoseCallsArePostponed` failed before the fix.

In the script's rerun, 17 of 17 duplicates were voided. With a proxy before the acquirer on real processes, uploads that got 401 or 429 raised `batch_refused`, and the batches settled once they were accepted.

## Cost

That of [the sweep](bug-f04-late-drain.md).
