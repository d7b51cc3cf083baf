# Gaps that the last testers found in the fixes of 0.5.0

Model-run testers showed each twice on real processes, unless it says otherwise. All are **open**: no time was left to test a fix. Each named test is an expected failure.

## `retire-site` loses approvals if the log replicas were out of sync (F102)

An empty standby store joins without a segment, both log replicas leave the set, and the active site is destroyed and retired. The stale store then installs a snapshot without asking the log replicas. 18 and 27 of 80 approvals were unreadable.
A set without log replicas has no base, so `InSyncSet.isRetiringBase` is false and no `retained_tail_end` is recorded. The suggested fix records it at every retirement.
Test: `HistoryRetentionTest.keepsEveryApprovalIfTheLogReplicasAreOutOfSyncAtTheRetirement`.

## A batch with lower totals is paid if its status call fails (F111)

The host acknowledges a capture without executing it, sends no report, and is unreachable for 10 s after `mark-approved`. Lantern paid 807.03 USD where 30.03 had settled.
`ClosedTotalsCheck` inquires once, and takes a failure for no difference. It should repeat the inquiry, and withhold without an answer.
Test: `UncollectedChargeTest.withholdsAHostBatchThatLacksAConfirmedCaptureAndHasNoReportOrStatus`.

## A batch without a report is withheld needlessly

Both are regressions of [the check of a host's totals](bug-F111-host-lower-totals-paid.md). It stays, because the old bug paid wrong money, whereas these only make an operator decide each charge.

- A refused capture moves to the next batch and is marked as failed. `subtractFailedCaptures` looks for it under its first batch id. The shard should add it by `findLatestBatchId`.
- Of the queued captures, some were executed and some not. `compareTotals` accepts only all or none. Accepting any difference in between would let a lost capture pass, so that needs thought.

Tests: the two `UncollectedChargeTest.releasesThe...` cases.

## A SetupIntent that gets its customer after its card (F153)

The card stays unbound, so it survives that customer's redaction and pays for another customer. 8fed896c does the same. `SetupIntentEndpoints.applyParameters` binds only a card that the request names.
Seen once, and a regression: an update to another customer gets 200, and only the confirmation is refused. Binding the present card in the update would fix both.
Test: `StoredCardDefectTest.bindsTheCardOfASetupIntentThatGetsItsCustomerLater`.

## A refused archiver can leave its archive unrestorable

Seen once, without a control or a test. `--once` started a new chain in shard 0, and then stopped at shard 1's lost entries. The approvals stayed, but `backup verify` exited with 1. The archiver should check every shard's adoptions before it writes to any.
