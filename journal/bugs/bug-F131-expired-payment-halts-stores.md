# F131: A failed capture of an expired payment halted every store

**Found by** a model-run tester, with `segments/expired-payment-halts-stores`. The resubmission below was a lead from its reading.

**Symptom.** With `erasure.retention`, a merchant repeated a failed capture after its payment had expired. The leader halted with
`reference=4097 has no record`. The gateway retransmitted the request, so all four stores halted within 30 s.

**Cause.** `PaymentState` does not name a failed capture. Starting from the capture, `ExpiryPlanner` saw a newer cancellation and retained it. Starting from the
cancellation, it did not see the capture, and deleted the payment. Every read of a missing record was fatal, although a read changes no state.

**Fix.** All of it works in format 4.

- The planner expires a failed capture with its attempts, and an attempt that its final operation does not name, with their own segments. It retains the record of an open exception.
- A leader treats a follow-up that 0.4.0 left without its payment as expired: its id gets `resource_missing`, and its key is unused. Commands still find it, so replicas of both releases agree.
- `getOperation` throws `MissingRecordException`. `RecordGuard` catches it around each request, timer and callback of a leader, and `LanternUnreadableRecord` names the reference.
  The request gets 503 at its timeout. Webhook reads and the scans of authorizations skip the record. While a command is applied, the exception still halts the store.
  The simulator and the tests treat each report as fatal, so the guard hides nothing from them.
- `settlement resubmit` of an expired line is refused before its proposal, and again when it is applied. An automatic resubmission leaves an open exception, and an
  attempt whose parent has expired decides nothing. Release 0.4.0 halts on those commands, so their new meaning needs no format.

**Rejected.** Deleting the captures that 0.4.0 retained needs a scan of every retained record at each expiry. They stay in the general table, where no request finds them.

**Tests.** `RetentionTest.expiresAFailedCaptureNoLaterThanItsPayment` and `treatsAFailedCaptureThatAnEarlierReleaseRetainedAsExpired`, `retainsTheFamilyOfAnOpenException`, `MissingRecordTest`, `ExpiredLineTest`, `RecordErrorMetricsTest`.

**Rerun.** The script passes: 404 `resource_missing`, no store halts, and another merchant's sale gets 200. It also passes if 0.4.0 performs the expiry, and the nodes restart on the fix before the request.

**Cost.** A failed capture can expire before its payment, though never before the retention. No format changes. Speed was not measured: a replay or read of a follow-up adds one comparison.
