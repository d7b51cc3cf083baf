# A lost response made a host's batch count as recovered

A model-run review suspected this, and a simulator test confirmed it: the refunds of the batch's stray charges were withheld.

## Cause

The repeated close returned `DUPLICATE` with fewer lines than the ledger holds, which was taken for a close by a lost history.

## Fix

A host's closed batch counts as submitted if this submission's own close had no result, or if it resumes a close and the ledger has no gap.

## Tests

`HostCloseTest.refundsStraysAfterALostResponseToTheCloseOfABatchThatLacksLines` failed before the fix.

It was not run on real processes.

## The same at a terminal-capture acquirer

A model-run tester showed it on real processes. The acquirer rejected one line, the response to the close was a 504, and the report lacked another line that had settled.
The close's totals were not the ledger's, so the batch counted as recovered, and that line was resubmitted and charged twice.

The batch now counts as submitted if it has the totals of the recorded partial close, or if a close of this ledger may have been in flight and the ledger has no gap.
A recovered batch also [resubmits nothing from an unconfirmed report](bug-incomplete-report-read.md).
`IncompleteReportTest.countsNoBatchAsRecoveredWhoseOwnCloseLostItsResponse` fails without the fix.
In the rerun of the tester's script, with a `mark-approved` for the incomplete report added, the line settled once.

## Cost

After a lost response, a line that the acquirer did not count waits for `resubmit`, as it does otherwise.
