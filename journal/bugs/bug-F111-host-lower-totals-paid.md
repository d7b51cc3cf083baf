# F111: a host's batch with lower totals was paid in full without its report

**Found by** a model-run tester, on real processes.

**Symptom.** A host acknowledged a capture without executing it, and delivered no final report. After `mark-approved` on `report_missing`, a run paid 807.03 USD, of which the host had settled 30.03.

**Cause.** A host's batch closes with the totals of the host's own list. `FinalMatch.abandonReport` never compared those with the ledger's.

**Fix.** `ClosedTotalsCheck` compares the charges in the host's batch status with the ledger's, less the queued and failed captures. If they differ, every charge gets `missing_from_report`, as under terminal capture.

**Tests.** `UncollectedChargeTest.withholdsAHostBatchThatLacksAConfirmedCaptureAndHasNoReport` fails without the fix. The tester's script passes: nothing is paid, and all four charges are withheld.

**Cost.** An operator must decide each charge of such a batch, also if the host's totals are higher. A leader of 0.4.0 reports no queued totals, so during an upgrade a queued capture withholds its whole batch.

**Not covered.** If the host answers no status call either, only a `totals_mismatch` withholds the batch. A close with the lower totals of the host's list raises none.
