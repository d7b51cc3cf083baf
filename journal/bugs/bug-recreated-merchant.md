# A merchant that a restore lost is paid twice

**Open. Found by** a model-run tester, on real processes of 0.4.0.

**Symptom.** The gap held a merchant's creation, its sales of 500 USD and their payout. The operator created the merchant again, adopted its payments and ran `payout run`. The next file paid 500 USD again to the same account, without a warning.
With 2 shards, `adopt --idempotency-key` was also refused for about half of those payments, because a key's shard depends on the merchant's number.

**Cause.** A recovery skips merchant numbers, so the merchant gets a new one. `PayoutCoordinator.replayRun` debits the old number without checking that it exists, and runs and reports iterate over the directory.

**Suggested fix,** not tried. Let an operator create a lost merchant under its former id. At least stop the replay, and name each order whose merchant is unknown.

**Test.** `PayoutDefectTest.paysAMerchantOnceThatARestoreHasLost`, expected to fail.
