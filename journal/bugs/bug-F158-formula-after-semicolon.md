# F158: an idempotency key became a formula in a spreadsheet

**Found by** a model-run tester, with the script `payouts/formula-after-semicolon`.

**Symptom.** With the separator `;`, the key `order;=1+1;7` gave a statement and a settlement report the cell `=1+1`.

**Cause.** `SpreadsheetCells.formatText` checked only the first character. Quotation marks protect nothing if the spreadsheet uses another separator than the file.

**Fix.** It also adds an apostrophe after each semicolon, tab and line break that no letter follows.

**Tests.** `SpreadsheetCellsTest.marksEachCellThatAnotherSeparatorWouldStart`. It takes over the case of a leading tab, which now gets a second apostrophe.

**Cost.** Such text has further apostrophes in the CSV.

**Rerun.** The script passes. No spreadsheet program was run.
