# A capture that failed in the gap was sent again, and hid its replacement

**Found by** a model-run tester, on real processes. The archive held captures that their acquirers were rejecting. In the gap they got 402, and the merchant captured half
of the payments again under new keys. After the restore, 15 of 15 failed captures settled. At acquirer `c`, 7 of 7 approved replacements never settled, and every remedy was refused.
**Fixed.**

**Causes.** Rejections leave no trace at an acquirer, and [only refunds were suspended](bug-1.5-failed-refund-paid.md). A pending capture also made the line of any
other capture of its payment look recorded, and the search sees a line only once.

**Fixes.**

- A gap raises `capture_suspended` for each pending capture that has been rejected. It is sent again only after `resubmit`.
- `ConcealedCaptures` keeps such a line as a closed `unrecorded_transaction`, which opens if the pending capture fails.

**Faults of the first version.** The resolver still repeated an attempt that was open in the archive, so 3 failed captures settled in a rerun. A tester of the fix then found
that a replacement of another amount could not be adopted if its batch had closed in the gap (4 of 4). Both are fixed.

**Tests.** `PendingCaptureAtGapTest`, whose cases for each cause and each fault failed before. `LostHistoryTest.reportsARejectedCaptureThatWasQueuedBeforeTheGap` now includes the operator's `resubmit`.

**Reruns.** With the operator's `mark-failed` added to the first script, none of 15 failed captures settled, and all 15 replacements settled once. The second script passed on 72 payments.

**Cost.** Format 3. One more operator step after a recovery, for which those captures wait.

**The rest, in format 4.** A capture that had no rejection in the archive, and got all eight in the gap, was still sent again. So was one whose first send was open in the archive.
A gap now suspends every pending capture, as it does every refund. An inquiry that shows a result closes the exception, so only captures that never reached the acquirer wait for an operator.
That includes those of an outage or a drain, for which `resubmit` takes many ids. The alternative, a bound on the gap's length below the two minutes that eight rejections take, does not exist:
no archive can prove when the lost history ended. `settlesNoUnsentCaptureThatItsMerchantMayHaveSeenFail` was an expected failure and now passes. It was not rerun on real processes.

**What remains.** An open replacement in a list gets its exception only at the next close, although `reconcile` shows it earlier.
