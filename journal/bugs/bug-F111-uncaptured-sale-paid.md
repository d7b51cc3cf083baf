# F111: sales that the host never captured were paid out

**Found by** two model-run testers, on real processes.

**Symptom.** A host refused captures and its final report. After `mark-approved` on `report_missing`, a run paid 601.61 USD for six sales that the host had not settled.

**Cause.** A batch released all of its funds unless a report objected. `FinalMatch.abandonReport` raised only the lines that a close had omitted.

**Fix.** A charge is payable only after a report line, a confirmed capture, an accepted upload and close, or an operator's decision about that charge.

- Before a host's batch settles without a matched report, each shard's leader (`UncollectedCharges`) resubmits the sales that are still queued, and withholds those whose capture was marked as failed. It uses commands of format 4.
- If a read had shown that a shard differs, or a terminal-capture close had taken the acquirer's totals, every charge that may be affected gets `missing_from_report`.
- In format 5, each leader searches the settled batches once in its term. It raises an exception for each such sale of 0.4.0, which withholds the funds unless a run has covered them.

**Tests.** `UncollectedChargeTest`: five cases about a missing report fail without the fix. The scripts `payouts/uncaptured-sale-paid-without-report` and `acquirers/missing-report-releases-uncaptured-sale` pass.
On real processes, release 0.4.0 made 400006 available for four uncaptured sales, and this build withheld all of it after a restart on the same disks.

**Cost.** `SettledBatch.is_report_matched` is new in format 5. An older batch counts as matched only if its reported totals equal the ledger's, so the search can withhold a sale with an unconfirmed capture that a differing report did list. `mark-approved` releases it.
A cluster with such a batch scans its exceptions once in each term, 1,000 every 5 ms.

**Not covered.** A shard's difference is known only to the coordinator that read the report. If the close moves to another gateway before the report is abandoned, the accepted close or the confirmed capture counts as the evidence.
The search does not revisit terminal-capture batches that 0.4.0 closed with lower totals and no report. Their `totals_mismatch` names them.
