# F62 and F63: the status said "served" while every payment failed or hung

**Found by.** A model-run tester of a7cef10, in a browser.

**How it showed.** 0% unserved with 501 of 501 payments failed, and with 111 of 111 unresolved at 4 payments a second.

**Cause.** A failed payment's 402 counted as served, and fewer than 10 responses a second counted as none.

**Fix.** Gateways also report their decided and undecided authorizations. Each payment counts once there, so the window can be 10 s or 20 payments, from three payments up. A longer window over responses was rejected: one merchant that polls a pending refund would look like an outage.

**Test.** `ServiceDiagnosisTest.reportsAFewPaymentsASecondThatAllFailOrHang`, which fails without the fix.

**On real processes.** With every authorization rejected the status was `partly_served` at 98%, and with 4 payments a second unanswered at 96%. In between it returned to `served`.

**Cost.** Two fields in a gateway's report. Without new payments, the warning outlasts the fault by up to half a minute.
