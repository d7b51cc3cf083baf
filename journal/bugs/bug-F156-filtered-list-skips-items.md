# F156: a filtered list of balance transactions skipped items

**Found by** a model-run tester, with the script `records/filtered-transaction-list-skips-items`.

**Symptom.** Pollers of `/v1/balance_transactions?currency=usd&ending_before=ID` each missed 1 to 18 of 1,500 transactions, without any fault.

**Cause.** `TransactionStore` merged the shards' pages without the barrier of other lists. A shard could commit an older transaction after another shard's newer one had been returned.

**Fix.** `PaymentQueries.restrictToFinalEntries` first finds the newest entry within the query's bounds, and makes every shard's journal time pass it. All pages of the request then read below that time.
It uses the existing `ListOperations`, so it works with leaders of 0.4.0. Lists of payouts read one shard, and need no barrier.

**Tests.** `ListPollingTest.skipsNoFilteredTransaction`, with leader changes and clock errors.

**Cost.** One more read of each shard for a filtered request, and a commit in each shard whose journal time is behind.

**Rerun.** The script passes: four pollers each got all 1,500 transactions.
