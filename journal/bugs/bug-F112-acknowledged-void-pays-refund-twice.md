# F112: a refund was paid twice at a host that only acknowledges reversals

**Found by** a model-run tester, on real processes.

**Symptom.** A refund's response was lost, and the host's cutoff passed before its void. The host acknowledged the void by id, and paid `[7500,7500]`.

**Cause.** `VoidSender` verified an acknowledgement only after a void by reference. A void by id counted as complete, so the refund was sent again.

**Fix.** An inquiry follows every acknowledged void of a host's refund. A void by id is complete only if that id is no longer listed. A settled line approves the refund.
A line that is still open, or a "not found", repeats the void, and ends in `void_refused`. The inquiry needs no record, so it also covers unrecorded refunds.

An acknowledged void of a charge is still not verified. Nothing is sent again after it, and the final report raises a charge that has settled.

**Tests.** `DeferredOperationTest.sendsARefundAgainOnlyIfAnInquiryConfirmsItsAcknowledgedVoid` sends 100 refunds for 50 without the fix. The script `acquirers/acknowledged-void-pays-refund-twice` passes.

**Cost.** One more inquiry for each such void. At a host that forgets reversed refunds, an operator must end `void_refused`.
