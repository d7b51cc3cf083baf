# F117: a dispute prevented the adoption of a lost refund

**Found by** a model-run tester, with the script `payouts/dispute-blocks-refund-adoption`.

**Symptom.** A restore lost a refund of 40.00 and the later dispute of its charge. Once the dispute was booked again, `adopt` refused the refund, and the next run paid the merchant 40.00 too much.

**Cause.** `OperationAdopter` applied the admission rule of new requests, which subtracts disputes from the refundable amount. The acquirer had already paid this refund.

**Fix.** From format 5, `PaymentLifecycle.checkAdoption` limits an adopted refund only by the captured amount and the other refunds. Deferred and postponed adoptions take the same path.
Queued refunds that no longer fit are then declined, as they are when the dispute comes second.

**Tests.** `DisputeTest.adoptsALostRefundOfAChargeThatWasDisputedLater`, with a partial and a whole dispute. No test covers the decline of queued refunds after an adoption.

**Cost.** It changes replicated state, so it waits for format 5. Until the upgrade ends the adoption is still refused, and its exception stays open.

**Rerun.** The script passes: the refund is adopted, and the run pays 460.00.
