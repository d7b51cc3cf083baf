# F35: one merchant's refund lists cause takeovers

**Found.** By a model-run tester, on real processes. 500 open lists of a payment with 100 large refunds stalled each
leader in turn, and other merchants' payments were voided.

**Cause.** Each list reads 10 MB on the store's loop, and all reads that waited for one replication round ran without a
pause. Admission counted each as one small request. The limit on refunds has the same scan, and a replay reads its large
record too.

**Fix.** `MerchantReadQueue` runs every merchant read and every intent's lookups. The bytes that a request read become
its merchant's debt, debts are repaid in equal parts at 64 MiB a second, and reads take at most half of the loop's time.
Charging measured time was rejected, because a garbage collection would then count against an innocent merchant.

**Test.** `MerchantBudgetTest.refundListsAreLimitedByTheBytesThatTheyRead`, which failed with the debt limit turned off.

**Rerun.** The epoch stayed, and 294 of 294 other payments got 200; 37 lists got 200 and 982 got 503. With 5,000 open
lists the epoch stayed, and 239 of 239 payments got 200, the slowest after 4.0 s on a machine with a load average near
100.

**Cost.** A store loop serves about six such lists a second, and by arithmetic at most about 16,000 small lookups. A
merchant that floods it gets few answers: 8 of 10,004 in the second run. `ReadOperations` has a new optional field.

**Regression.** A retrieval read its record before and after the replication round, so 400 retrievals a second of a 75 KB payment
mostly got 503. A query for an object's current state now reads it only afterwards.
`MerchantBudgetTest.retrievalsOfUnderHalfOfTheReadBudgetAreServed` failed before. On a cluster, 3,200 of 3,200 at that rate got 200.
