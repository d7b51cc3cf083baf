# Large deferred refunds stop payments at healthy acquirers

**Found.** By a model-run tester, on real processes. It was a regression of the first fix of
[F34](bug-f34-large-pending-operations.md). With one acquirer down, four merchants' large refunds made 24 of 24 payments
with 15 KB of metadata get 503.

**Cause.** Deferred operations counted against the quota of new payments for as long as their acquirer was down, and a
large request never fitted a merchant's part of the reserve.

**Fix.** Deferred details have a quota of their own, which is checked only for an acquirer with a backlog. A merchant
that holds nothing may take one operation of any size from half of the reserve.

**Test.** `MerchantBudgetTest.largeDeferredRefundsLeaveTheQuotaOfPaymentsAlone` and
`merchantThatHoldsNothingIsServedWhileOthersFillTheQuota`, which failed on the first fix.

**Rerun.** 24 of 24 payments got 200.

**Cost.** Up to 40 MiB more on a store.

**Limits.** Operations that were in flight when their acquirer failed, and do not fit the deferred quota, stay in the
open one.
