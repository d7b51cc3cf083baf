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

The rest was fixed later:

| Trigger | Fix |
| --- | --- |
| A fourth consecutive id is refused | The limit existed because a restore searched three ids ahead. Eight ids can now be skipped at once, and each further one after its batch's cutoff. A restore searches ten ids, and one more for each day since the restored state's last drain. |
| A delayed close of a host's skipped id precedes the next batch | The shards record the id before the skip, and admit no sale for that host until it is closed or an operator ends `close_unconfirmed`. Captures and refunds are sent. |
| A report fails in its second read, or is that of a skipped id which closed late | Every wait for a page raises `report_missing` after a minute. |
| An upload differs from its digest | `digest_mismatch`. It is no `batch_refused`, because the automatic skip would then accept the damaged records unnoticed. |
| The status call fails while a gap is unsearched | A readable final report proves a close. Otherwise `status_missing`. |

If the restored state has neither a drain nor an operation for the acquirer, the search has no start time and covers ten ids.

## Tests

`endsTheDrainOfAHostThatRefusesTheClose` and `settlesNoLaterSaleByADelayedCloseOfASkippedId` in `HostCloseTest`, and `FinalReportTest.endsTheWaitForAMissingReport`, fail without the fixes.
`settlesAfterFourRefusedBatchIds`, `settlesNoDuplicateByADelayedCloseThatPrecedesTheNextBatch` and `reportsAFinalReportThatFailsWhenItIsReadAgain` were expected to fail, and pass.
The second no longer requires that its sales are sent at once, but that they are approved in the end. `BlockedBatchTest` covers the last two rows.
`skipsNoMoreBatchesThanARestoreSearches` required the limit of three, and now requires the wait for the cutoff after eight.

On real processes:

- `a` refused four ids, and the fifth settled 156 payments once.
- A held close of `d`'s skipped id arrived after 80 further payments, and settled none of them. All 80 were approved at other acquirers, and `d` got sales again after the next close.
- A failing second read and a failing status call each raised their exception, and `mark-approved` ended the wait.

`digest_mismatch` has been shown only in the simulator.

The original script passed with the first version: the refund was sent. With the second, the tester's script had 0 of 18 sales under the skipped id. The script for `close-exception` was not rerun.

## Cost

A skipped batch's funds stay pending until the next close. A host with an unconfirmed close gets no sales, for up to a day if no operator closes a batch. The new exceptions need format 3.
A ledger that has had a gap makes ten or more status calls, not three, at each step of a batch.

**Independent check.** A model-run tester who did not write them read the changes of `RefusedBatchTest` (the skip limit, from 3 to 8) and of `LifecycleApiIT` (a missing event has index 2, since 1 is a
capture's), and found that each follows a change of the product. Another found that the delayed-close case of `HostCloseTest` required only one of its 100 sales to be approved. It now requires that the host
decides each sale once, that every sale which the host approved is approved, and that those settle once.
