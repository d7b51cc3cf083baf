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

The corrections need format 3, and summaries that were already wrong stay so. `batches` and `report` ask every shard, not only the first.

## Still open

A line that format 2 adopted has no correction. `FinalReportTest.countsASaleThatFormat2AdoptedIntoASettledBatch` is expected to fail. No fix was tried: the totals
could be derived only by a scan of the batch, as `report --by merchant` does.
