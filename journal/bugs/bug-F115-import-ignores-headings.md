# F115: imports ignored headings in silence

**Found by** a model-run tester, with the script `payouts/billing-heading-ignored`.

**Symptom.** `import-billing` dropped the columns `IBAN Number` and `Currency Code`, and exited with 0. The next run paid an old account, and sent euros to a US account.

**Cause.** `CsvTable` dropped each unknown heading, and a row was valid with any one known value.

**Fix.** For all three imports, `CsvTable` prints the columns that it ignores. It refuses a heading that has a keyword of an optional column, or is one typing error away from it (`SimilarHeadings`).
For a billing column and an acquirer's merchant id that holds even beside the column itself, as with `IBAN` and `New IBAN`. The two reported headings are now synonyms.

Cells were dropped too. A holder or a currency without an account is now an error. So is an `account_number` that is not part of the row's IBAN, in a file that has `routing_number`.

**Tests.** `BillingCommandsTest`: `refusesAHeadingThatResemblesAColumn`, `readsTheLongHeadingsOfAnIbanAndItsCurrency`, `acceptsAMerchantFileAndPrintsWhatItIgnores` and `refusesAFileWhoseValuesWouldChangeNothing`.

**Cost.** A file with an unrelated column such as `Default Currency` must lose that column.

**Limit.** The keywords are English. A heading in another language is printed, and not refused.

**Rerun.** The script passes.
