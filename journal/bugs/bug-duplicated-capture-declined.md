# A capture that the network duplicated was declined, and settled

**Found.** By a model-run tester, on real processes. A switch delivered each ISO capture twice, and the host refused one copy with code 12. 11 and 10 of 30 captures got 402 and settled.

**Cause.** The first response decided the call. Another stray approval would be voided, but a capture cannot be.

**Fix.** The connection holds an ISO capture's decline or rejection until the call's timeout, and any other response replaces it. If the connection closes meanwhile, the capture is in doubt.
Confirming every decline by an inquiry was rejected: at an acquirer whose inquiries show no declined capture, the resolver would leave each one to an operator.

**Test.** `IsoConnectorTest.approvesACaptureIfTheHostApprovesAnyCopy` fails without the fix.

**On real processes.** A second model-run tester got 200 for 30 of 30 duplicated captures. With the refusal on another connection, 12 still got 402, because
it counted as a late result. Such a refusal is now ignored, and `reportsNoRefusalOfACaptureAsALateResult` fails without that. That script then had 30 of 30 approvals.

**Cost.** A declined ISO capture is answered after the call timeout, 3 s with the simulators' profiles. A true decline on another connection leaves it in doubt.

## A decline that is the only timely response

**Cause.** The decline still decided if the other copy's approval was lost or late, or if a proxy duplicated an HTTP capture and returned only the decline.
An inquiry's decline also decided at once, although the approval of the copy can become visible later.

**Fix.** In the leader, a capture's decline or eighth rejection now puts it in doubt. An inquiry decides it, and a decline counts only after the visibility
bound of the last send. The objection above does not hold: if the capture was sent once, "not found" after that bound confirms the refusal.
The refusal is kept only in the leader's memory. Losing it leads to a resubmission under the same reference, which charges nothing twice.

Refunds and cancellations need no change. The approval of a refund's copy is a stray, which is voided or never uploaded, and a declined reversal is repeated.

**Test.** `FinalRefusalTest.approvesACaptureWhoseCopyWasDeclinedLongBeforeItsApprovalArrives` and the three cases of
`DeferredOperationTest.approvesACaptureWhoseOnlyResponseIsTheRefusalOfItsCopy` fail without the fix. `declinesACaptureOnceAnInquiryHasShownNoApprovalOfIt` covers a true decline.

**On real processes.** A proxy forwarded 20 captures to host `d` and answered "declined". All 20 got 402 before the fix, and 200 after it.
Ten captures that it declined without forwarding got 402 after 8.4 s, against 0.4 s.

**Cost.** A declined capture is pending for about 7 s plus the visibility lag, and uses up to nine inquiries. If inquiries fail or the leader changes
meanwhile, at an acquirer whose inquiries show no declined capture, it waits for an operator with `capture_unresolved`.
