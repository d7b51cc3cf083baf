# After the fix of F116, no merchant was paid while cold storage was down

**Found by** a model-run tester of that fix, with `payout-run-needs-cold-storage`. Release 0.4.0 pays in the same state.

**Symptom.** After the upgrade, `payout run` failed with "The leader of shard=1 did not answer", although no payout had ever been returned.

**Cause.** `ReturnedAccounts.restoreMarks` lists each merchant's returns, and `TransactionReader` loaded every payout's record before it filtered by type.

**Fix.** A request for returns takes their references from the payout table, and loads no other record.
If a return's own record is unreadable while its shard answers, the run carries only that merchant forward, and the next run repeats the repair.

**Tests.** `ReturnedAccountTest.paysWithoutTheSegmentOfAnEarlierPayout` and `carriesForwardOnlyTheMerchantWhoseReturnIsUnreadable`. Both fail without the fix. The script passes on real processes.

**Cost.** One optional field, `CarriedBalances.unreadable_return_count`. Each group of 32 merchants with an unreadable return delays the run by 15 s.
A leader on release 0.4.0 still loads every payout. A return whose segment is lost for good keeps its merchant unpaid.
