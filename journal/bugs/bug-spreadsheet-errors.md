# `import-profiles` stores `#N/A` as a merchant id

**Open. Found by** a model-run tester, on real processes of 0.4.0.

**Symptom.** A cell `#N/A` replaced a merchant's working id, and the command reported success. Payments keep the id that they were made with, so a correction does not repair their captures and refunds.
The same report's ignored heading `Merchant Number` belongs to [F115](bug-F115-import-ignores-headings.md).

**Cause.** `CsvTable` refuses no error value of a spreadsheet.

**Suggested fix,** not tried. Refuse `#N/A`, `#REF!`, `#VALUE!` and the like in every column that is read.

**Test.** `ProfileImportDefectTest.refusesASpreadsheetErrorAsAMerchantId`, expected to fail.
