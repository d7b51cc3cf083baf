# A line that the acquirer left out waits for an operator

A model-run review recorded this limit: a rejected or uncounted line becomes `missing_from_report`, and settles only after `resubmit`.

## Cause

The match could not tell a line that was left out from one that the acquirer settles anyway. Resubmitting the second kind charges twice.

## Fix

Before a close that leaves lines out, the home shard records its totals and the transaction ids that the upload omitted. If the final report has exactly those totals, those lines move to the next batch.
That happens once for each line: one that is always rejected would cost every close a bisection, and over 100 of them would stop the batches.

A 5xx or a timeout no longer counts as the rejection of a line, except in a refused batch that follows a skipped one.

## The attempt that failed

The first version resubmitted every line that such a report lacked, which also covered lines that the acquirer accepts and does not count. A model-run tester made it charge twice in two ways, on real processes:

- The acquirer settled a capture with a lower amount. No verdict compares a capture's amount, so the line counted as missing. It is now an `amount_mismatch`.
- The second read of the report lacked a page, and 9 of 21 payments settled twice. A second read whose totals differ from the first now [restarts the match](bug-incomplete-report-read.md).

Only the acquirer's word says that an uploaded line did not settle, so those lines stay with the operator.

## Tests

`RefusedBatchTest.settlesARejectedLineOnceTheAcquirerAcceptsIt` was expected to fail before. `resubmitsNoCaptureThatSettledWithALowerAmount`, `resubmitsNoLineThatOnlyALaterReadOfTheReportLacks` and
`resubmitsNoLineIfTheReportLacksMoreThanTheCloseLeftOut` cover the limits. `settlesEveryLineButTheOneThatIsRefused` now has a rejected line fail twice before the operator's command.
`settlesAnUncountedLineOnceTheAcquirerCountsIt` is expected to fail.

On real processes, with the first version, a refund that a proxy rejected in batch 1 settled once in batch 2 without a command.
With the last version, the tester's capture settled once and raised `amount_mismatch`.
With a proxy that rejected one line and dropped half of the second read, 0 of 46 charges settled twice, and the rejected line settled once.

## Cost

One more commit in such a close (format 3). A line that stays rejected delays two closes, not one.
