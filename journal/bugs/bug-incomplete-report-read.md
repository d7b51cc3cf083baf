# An incomplete read of a final report charged twice

A model-run tester left this as a lead, and another showed the wrong fees on real processes. The first two rows below were measured with a proxy that dropped every other line from one read of `b`'s report.

| The incomplete read was | Result |
| --- | --- |
| The first of an ordinary batch | The batch settled with the totals and fees of 11 of its 22 charges, and no exception. A stray in the missing part would not have been refunded |
| That of a skipped id whose close arrived late | 14 of its 27 charges were uploaded again, and settled twice |
| The last of a recovered batch | The missing lines were resubmitted. This was shown only in the simulator |

## Cause

A read that ended without an error counted as the whole report. A second read was compared with the first, but the third was accepted as it was.

## Fix

`ReportVerifier` requires at least the line count of the acquirer's batch status. While the status call fails, it requires the count of the previous read.
A second read with other totals restarts the match. After a minute of rejected reads it raises `report_missing`.

`mark-approved` then matches the report as it is. Only a read that the status confirms lets a recovered batch resubmit a line (format 3); otherwise the line stays an open `missing_from_report`.
A skipped id's report needs that confirmation too, or `mark-approved`, after which all its lines count as settled.

The first version took a status of `not_found` for a count of 0, which confirmed any read. A model-run tester made 11 of 20 lines settle twice with a status that lagged
behind the close. Such a status now counts as a failed call. In the rerun of that script, 0 of 16 did.

## Tests

`IncompleteReportTest` and `RefusedBatchTest.settlesOnceIfTheReportOfADelayedCloseIsIncomplete` fail without the fix.

In the rerun on real processes the batch had the totals of all 26 charges, and 0 of the skipped id's 24 settled twice. The tester's script found the right fees and payout.

## Cost and limits

Each match makes one more status call, and reads the report twice if that fails. An acquirer whose status counts a line that its report never lists
now delays its later closes until `mark-approved`. Before, it raised only `missing_from_report`.

A report that stays equally incomplete while the status call fails looks like that of a smaller batch. Its fees are posted, and a stray that it lacks is not found.
