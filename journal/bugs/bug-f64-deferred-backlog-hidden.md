# F64: the deferred backlog was not shown

**Found by.** A model-run tester of a7cef10, in a browser.

**How it showed.** Ten waiting refunds showed as zeros in the console and in `settlement status`.

**Cause.** Neither printed `deferred_count`.

**Fix.** Both have a column for it.

**Test.** `ConsoleIT` requires the count in both places while a refund waits.

**On real processes.** `settlement status` showed the one deferred refund.

**Cost.** A script that reads the text table by position must allow for the column.
