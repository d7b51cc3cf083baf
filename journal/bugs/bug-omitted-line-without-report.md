# A line that a close left out was lost with the report

A model-run tester showed it on real processes. The acquirer rejected one line, its final report never arrived, and the operator used `mark-approved` on `report_missing`.
The sale never settled, had no exception, and counted as available.

## Cause

Only the comparison with the report read the ids that the close had left out. The batch settled without it, which cleared them.

## Fix

Abandoning a report raises `missing_from_report` for each of those lines. They wait for `resubmit`, since no report confirms which close took effect.

## Test

`FinalReportTest.reportsALineThatTheCloseLeftOutIfTheReportIsAbandoned` fails without the fix.
In the rerun of the tester's script, the sale had an open exception and its funds were pending.

## Cost

One scan of the batch in that case. Any other line that an abandoned report lacks still counts as settled, which is what the command states.
