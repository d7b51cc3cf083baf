# `merchant import` on a full disk drops the plans and bank accounts

**Open. Found by** a model-run tester, on real processes of 0.4.0.

**Symptom.** The disk had room for the first copy of the keys file, but not for its replacement. The command printed only `No space left on device`. All 1,000 merchants existed, with the default plan and no bank account.

**Cause.** In `MerchantImportCommand.importRows`, the second `writeKeys` throws after the commit and before `importBilling`.

**Suggested fix,** not tried. Import the billing details also when that write fails, and say that the merchants exist and that the file has their keys.

**Test.** `ImportOutputDefectTest.importsTheBankAccountsIfTheKeysFileCannotBeReplaced`, expected to fail.
