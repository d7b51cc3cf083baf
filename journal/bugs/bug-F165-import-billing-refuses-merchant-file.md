# F165: `import-billing` refused the file that `merchant import` recommends it for

**Found by** a model-run tester, with the script `payouts/import-billing-refuses-merchant-file`. F165's other part, the transactions of a payout that was entered again, is not fixed here.

**Symptom.** A merchant file failed if one row had no bank details, or its reference was headed `External ID`.

**Cause.** The command treated a row without a change as an error, and had its own list of synonyms.

**Fix.** It skips and counts such rows, and refuses only a file without any change. It takes the synonyms of `MerchantCsvReader`.

**Tests.** `BillingCommandsTest.acceptsAMerchantFileAndPrintsWhatItIgnores`. `refusesAFileWhoseValuesWouldChangeNothing` replaces the case that expected an error for one empty row.

**Cost.** None.

**Rerun.** The script passes.
