# A batch's ledger totals were stale

A model-run tester found this on real processes. `ledger_net_amount` lacked the captures that the final report decided. A model-run review added that `adopt` and `resubmit` never changed it.

## Cause

The summary held the totals from before the match, and was never updated.

## Fix

The match reads the totals again after its remedies. Each shard also keeps the corrections of its own part, for lines that it adopts into a settled batch or moves out of one,
and the reports add them up. Deriving them at each read would scan millions of lines for a skipped batch.

## Tests

The three `counts...` tests of `FinalReportTest` fail without the fix.

In the script's rerun, `ledger_net_amount`, the merchants' sum and the balance were all 2,060. In another run a refund moved to the next batch, and `ledger_totals` equalled `reported_totals` in both.

## Cost

The corrections need format 3. `batches` and `report` ask every shard, not only the first.

## Batches of earlier releases

Format 2 stored no correction, and only a batch with differences can have gained or lost a line. Once the cluster has format 3, `BatchRecount` scans each such batch once, one shard at a time, and stores the shard's totals.
It repeats a scan during which a correction was stored. Until a batch is done, its totals are the old ones.

`FinalReportTest.countsASaleThatFormat2AdoptedIntoASettledBatch` was expected to fail before. On real processes, release 0.2.0 ran the tester's script and reported a `ledger_net_amount` of 0. After a restart with this release it was 7,239, like the merchants' sum and the balance.

The recount costs one scan of each of those batches, and one read of the home shard's summaries whenever an acquirer's duty moves.
