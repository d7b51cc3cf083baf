# F124: a charge that an upload had omitted was refunded

**Found by** a model-run tester, on real processes. Release 0.4.0 has it too.

**Symptom.** A terminal-capture acquirer rejected a charge of 777.00 USD in two batches, and settled the refund that the merchant made between them.

**Cause.** A refund waited only while `missing_from_report` was open. A resubmission closes it without any evidence of collection.

**Fix.** The refund also waits while the batch that holds the resubmitted charge is unsettled. At a host that applies after an operator's `resubmit`. After an automatic one, the confirmed capture is the evidence.

**Tests.** In `UncollectedChargeTest`, `refundsAResubmittedChargeOnlyAfterAReportHasListedIt` fails without the fix, and `refundsAHostChargeThatAnOperatorResubmitsOnlyAfterAReportHasListedIt` covers hosts. The tester's script passes.

**Cost.** Such a refund waits for up to one batch, with `refund_unresolved`. `SettlementException.is_resubmitted_by_operator` is new in format 5, so an earlier `resubmit` at a host blocks no refund.

**Still open.** A refund that was approved before the acquirer first rejected its charge stays in the upload, and settles. No fix was attempted: the upload would have to withdraw parts that it has already sent.
`SettlementDefectTest.settlesNoRefundOfAChargeThatItsOwnBatchOmits` shows it.
