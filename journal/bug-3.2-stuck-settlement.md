# One acquirer's settlement could stop for good

A model-run review recorded three triggers, and a model-run tester showed one on real processes: a host that refused the close drained for ever, and no command had an effect.

## Cause

A host's id was never skipped, the wait for a final report had no deadline, and at most three consecutive ids are skipped.

## Fix

- A host's refused id is skipped at its cutoff, or on `mark-approved` or `resubmit`. That ends the drain, and the next batch's report has the lines.
- A final report that makes no progress for a minute raises `report_missing`. `mark-approved` posts the batch without it.

A model-run tester found two faults in the first version. A held close of the skipped id settled 13 of 13 sales of a later batch at host `d`, which compares no totals.
Now the skipped ids are closed, empty, right after the next batch, and only an operator skips an id while a close may be in flight. One that arrives between the skip and the next
close still settles unreconciled sales; its report is matched with the next batch's, so strays in it are refunded. The second fault was that `close-exception` left a stuck
batch without an exception. It is now refused.

**Still open:** a fourth consecutive refused id is not skipped, because a restore searches only three ids ahead for a closed one. Its exception stays open until the acquirer accepts. No other search was tried.
The delayed close that precedes the next batch is open too (`HostCloseTest.settlesNoDuplicateByADelayedCloseThatPrecedesTheNextBatch`): a host has no call that cancels an id,
so the only alternative is to keep draining, and that choice is the operator's. The same holds after the next batch if the host refuses six closes of the skipped id.
Only the first read of a final report has a deadline, as a model-run tester found by reading. If the call starts to fail during the second read of a batch with differences, or for a
skipped id that closed late, the batch waits without an exception, and `mark-approved` on an earlier `report_missing` has no effect (`FinalReportTest.reportsAFinalReportThatFailsWhenItIsReadAgain`).

## Tests

`endsTheDrainOfAHostThatRefusesTheClose` and `settlesNoLaterSaleByADelayedCloseOfASkippedId` in `HostCloseTest`, and `FinalReportTest.endsTheWaitForAMissingReport`, fail without the fixes.
`RefusedBatchTest.settlesAfterFourRefusedBatchIds` is expected to fail.

The original script passed with the first version: the refund was sent. With the second, the tester's script had 0 of 18 sales under the skipped id. The script for `close-exception` was not rerun.

## Cost

A skipped batch's funds stay pending until the next close. `report_missing` and the refusal of `close-exception` need format 3.
