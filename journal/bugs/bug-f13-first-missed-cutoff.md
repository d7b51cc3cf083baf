# An acquirer's first cutoff, if missed, caused no close

A model-run tester found this on real processes. All six batches stayed open for another day.

## Cause

A missed cutoff was counted from the last drain, and the first batch has none.

## Fix

Until the first drain, each shard leader reports the time of the batch's first record, and a cutoff after that is due. Nothing new is stored, so existing clusters gain it too.

## Tests

`CutoffDeadlineTest.closesAtOnceAfterMissingTheFirstCutoff` fails without the fix.

In the script's rerun, all 6 batches closed within 45 s, and 60 of 60 approvals settled.

## Cost

One field in `BatchStatus`, and one record read for each status until the first drain.
