# F50: a node with a blocked stderr did not halt

**Found by.** A model-run tester of a7cef10.

**How it showed.** A store still ran 45 s after a disk error.

**Cause.** The message was written before the halt, without a timeout.

**Fix.** Another thread halts the process after one second.

**Test.** `ProcessTest.haltsWhileNobodyReadsStderr`, which fails without the fix.

**On real processes.** The script passes, with status 70.

**Cost.** The message is lost if stderr is blocked for that second.
