# 3.4: a refund that the operator ordered was withheld again

**Found by** review, after one failure of `BackupIT`.

**Cause.** Each new leader during a hold recorded another gap, and each gap withholds the pending refunds of stray charges.

**Fix.** A shard records [one gap for each recovery](bug-f22-early-release.md). During an upgrade from format 2 a hold still counts in each
term, because an old witness sets it without an id.

**Test.** `RecoveryIdTest.skipsSequencesOnceHoweverManyTermsTheHoldHas`.

**Rerun.** A lost, settled sale was voided during the hold, and every shard then had a new term. Its refund was sent once after the release.

**Cost.** None beyond that of F22.
