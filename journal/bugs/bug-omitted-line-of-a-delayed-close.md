# A line that a delayed close had left out got no exception

**Found by** a model-run review of the code, and reproduced in the simulator.

**How it showed.** An acquirer rejected one line, so the close left it out. That close was delayed until its id had been skipped, and its report never came. After `mark-approved` on `report_missing`,
the line counted as settled. It was never uploaded again, and had no exception.

**Cause.** Without a report, every line of such an id is left out of the next upload. The record of the lines that its close had omitted was cleared at the skip.

**Fix.** The skipped batch's summary keeps those lines. The next close records them as unverified, and they get `missing_from_report` if its report is abandoned.
They are not uploaded without a command, because an earlier close that included them may have been the one that arrived.

**Test.** `RefusedBatchTest.reportsTheLineThatADelayedCloseLeftOutIfItsReportIsMissing` fails without the fix. It was not run on real processes, whose simulators cannot reject a single line.

**Cost.** Two fields of format 3, and one more commit in such a close.
