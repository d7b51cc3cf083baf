# 1.6: `refund_unresolved` invited a second refund too early

**Found by** review.

**Cause.** After a gap, a refund whose approval the merchant may hold is voided if no inquiry confirms it, and is then sent again. The exception that tells the
merchant to refund again was raised at the first rejection, while the refund was still queued.

**Fix.** It is raised when the refund has finally failed, whatever failed it. From the gap until an operator resumes it, the refund has a
[`refund_suspended`](bug-1.5-failed-refund-paid.md) exception. It is thus paid once, is being repeated, or has an open exception.

The void itself stays: without it an attempt of unknown result could not be repeated safely (P8). An adoption still declines a queued refund
whose amount it needs. The two together exceed the charge, so the lost history cannot have paid both, and a refund that had a voided attempt gets the exception.

**Test.** `LostDecisionTest.reportsNoVoidedRefundAsUnresolvedWhileItIsStillRepeated`.

**Rerun.** A refund that was in doubt in the archive was voided, resumed and rejected. `refund_unresolved` appeared only once it had failed.

**Cost.** Format 3.
