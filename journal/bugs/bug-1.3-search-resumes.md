# 1.3: a retry could repeat a lost follow-up before the search resumed

**Found by** review, and shown in the simulator: a capture was sent while another acquirer's list was still unread.

**Cause.** The guards asked only whether the payment's own acquirer was searched. Without a list, its search resumes when another acquirer extends the gap.

**Fix.** At such an acquirer, captures, cancellations, refunds and expiries of older payments wait until every configured acquirer is searched.
The leader decides that, because replicas can have different configurations.

**Test.** `GapSearchTest.refusesACaptureWhileAnotherAcquirerCanStillExtendTheGap`.

**Rerun.** After a restore with acquirer `d` down and `c` searched, a capture at `c` got 503. It succeeded once `d` was searched.

**Cost.** Availability: one acquirer that is down after a recovery also delays these requests at an acquirer without a list. [Adding an acquirer](bug-added-acquirer-reopens-gap.md) did so too.
