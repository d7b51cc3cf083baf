# F30: a second restore reused a lost merchant's id

**Found by** a model-run tester: two restores of one archive both assigned `acct_000500011`.

**Cause.** The system shard skipped a fixed 500,000 numbers, so a lost skip was repeated exactly.

**Fix.** It adds a random count of up to a sixteenth of the unused numbers, about 62 million at first.

**Why it is not certain.** Two restores of one archive with one epoch differ only in the clock and in random draws. Nine digits allow
less than one number a second for 50 years, while an import creates 500,000 at once, so the clock cannot separate them. With `n` merchants in the
lost history and `m` after the restore, the ranges overlap with a probability of about (n + m) / 62 million. Payment ids have the same
argument, with 2^31 positions and the references that acquirers show as a second defence.

**A fault of the first version.** Three places took time or memory in proportion to the highest merchant number. The merchant list and the
ledger audit were changed with the fix. `MerchantRates` was missed: in the rerun, the new merchant's first payments were not approved, twice,
and the site had changed. For that number its arrays take about 290 MB, of a heap of a few hundred. It now maps numbers to indexes, and format 2 keeps the fixed skip.

**Tests.** `SystemShardTest`, `MerchantRatesTest`, `RecoveryIdTest.auditsMerchantsWhoseNumbersFollowSkips`.

**Rerun.** The lost merchant had `acct_044263376`, and the new one got `acct_021504652`.

**Cost.** Merchant ids jump by millions at a recovery; after `set-hold` that happens at the system shard's next term. One hash lookup for each
request in admission control, not measured.
