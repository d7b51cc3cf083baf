# F116: an account that had returned a payout was paid again

**Found by** a model-run tester, with the scripts `payouts/return-during-run-is-paid-again` and `payouts/returned-account-mark-lost`.

**Symptom.** A closed account was paid again if its return committed while a run started, or if it was imported again with a currency or without its BIC.

**Causes.** The gateway waited for a current directory only before the cut. And the mark was a field of one entry, which any unequal entry replaced.

**Fix.** The invariant is that a run pays only an account that is usable at its cut.

- `PayoutCoordinator` waits for a current directory after the cut. That also covers a `merchant disable` or a change of account.
- From format 5, a merchant's `returned_accounts` keeps the numbers of each returned account, and marks every entry that has them. Only the account's removal ends that.
  Copying the mark between entries, as the report suggests, would still lose it when another account is set in between, or before the return. It would also miss a sandbox's implicit account.
- Until a run has started in format 5, each run first restores the marks from the `PAYOUT_FAILURE` postings (`ReturnedAccounts.restoreMarks`). That needs only messages of format 4.

**Tests.** `ReturnedAccountTest`. The audit now sets and removes the test account after its return, because it expects the last run to pay every balance.

**Cost.** A run waits for one more poll of the directory, which runs every 200 ms. A restoring run first reads every merchant's payouts; its time at scale is not measured.
The data of 0.4.0 does not tell a lost mark from an account that was removed and set on purpose, so such an account is marked again too.

**Limit.** A mark that 0.4.0 lost stays lost if retention has deleted the return.

**Rerun.** Both scripts pass, the first with no wrong transfer in 12 runs. A sandbox also lost a mark under the code before this fix, and was restarted with the fix. Its next run restored the mark and paid nothing, and the account was paid after its removal and setting.
