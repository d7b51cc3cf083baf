# A lost refund could not be adopted while its payment's capture was deferred

**Found by** a model-run tester, on real processes. The archive held deferred captures, which succeeded in the gap and were then refunded. `settlement adopt`
refused 16 of 16 refunds for the whole hold, with a wrong reason, and the next close paid only 4.

**Cause.** `Adoptions.mustPostpone` saw operations in doubt, but not a deferred capture, which is not sent during a hold.

**Fix.** The adoption is postponed while the payment's capture is pending, and so reserves its key at once.

**Test.** `PendingCaptureAtGapTest.postponesTheAdoptionOfItsRefundUntilItIsApproved`, which failed without the fix.

**Rerun.** The tester's script adopted all 16 refunds during the hold, and the next close paid them.

**Cost.** Format 3. One more read for each refund's adoption.
