# 1.5: a refund that had failed in the gap was paid

**Found by** the simulator; its checker then excused the case.

**Cause.** The restored ledger sent every pending refund again. Rejected attempts leave no trace at an acquirer, so only the merchant knows that one failed.

**Fix.** A gap raises `refund_suspended` for each pending refund. No further attempt is sent until an operator uses `resubmit` or `mark-failed`. An inquiry
or an adoption that decides the refund closes the exception. The checker's excuse `repeatsRefundThatFailedInGap` is removed, and the simulated operator decides
from the merchants' answers.

**Test.** `PreGapRefundTest.sendsNoRefundThatWasPendingAtAGapUntilTheOperatorDecides`. Five tests of refunds after a gap now include the operator's `resubmit`.
After the change, 280 settlement schedules with a restore passed. At first only those schedules had the operator's step, so replication schedules that
adopt survivors failed with a pending refund. All kinds now share it, and 200 replication schedules passed.

**Rerun.** A refund was pending in the archive and failed in the gap. After the restore and the release it stayed pending while its acquirer took refunds. `mark-failed` failed it, and nothing was paid.

**Cost.** Format 3. Every recovery, `set-hold` included, needs one more operator step, and the refunds that were pending wait for it.
