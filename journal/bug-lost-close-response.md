# A lost response made a host's batch count as recovered

A model-run review suspected this, and a simulator test confirmed it: the refunds of the batch's stray charges were withheld.

## Cause

The repeated close returned `DUPLICATE` with fewer lines than the ledger holds, which was taken for a close by a lost history.

## Fix

A host's closed batch counts as submitted if this submission's own close had no result, or if it resumes a close and the ledger has no gap.

## Tests

`HostCloseTest.refundsStraysAfterALostResponseToTheCloseOfABatchThatLacksLines` failed before the fix.

It was not run on real processes.

## Cost

None.
