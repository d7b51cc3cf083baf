# A capture that the network duplicated was declined, and settled

**Found.** By a model-run tester, on real processes. A switch delivered each ISO capture twice, and the host refused one copy with code 12. 11 and 10 of 30 captures got 402 and settled.

**Cause.** The first response decided the call. Another stray approval would be voided, but a capture cannot be.

**Fix.** The connection holds an ISO capture's decline or rejection until the call's timeout, and any other response replaces it. If the connection closes meanwhile, the capture is in doubt.
Confirming every decline by an inquiry was rejected: at an acquirer whose inquiries show no declined capture, the resolver would leave each one to an operator.

**Test.** `IsoConnectorTest.approvesACaptureIfTheHostApprovesAnyCopy` fails without the fix.

**On real processes.** A second model-run tester got 200 for 30 of 30 duplicated captures. With the refusal on another connection, 12 still got 402, because
it counted as a late result. Such a refusal is now ignored, and `reportsNoRefusalOfACaptureAsALateResult` fails without that. That script then had 30 of 30 approvals.

**Cost.** A declined ISO capture is answered after the call timeout, 3 s with the simulators' profiles. A true decline on another connection leaves it in doubt.

**Left.** The decline still decides if the other copy's approval is lost or later than that, if that approval of a deferred attempt arrives on another connection, or if a proxy duplicates an HTTP capture and returns only the decline.
`FinalRefusalTest.approvesACaptureWhoseCopyWasDeclinedLongBeforeItsApprovalArrives` is expected to fail.
