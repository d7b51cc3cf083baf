# Captures and refunds that wait for their acquirer

## Problem

A refund had one send, like an authorization. During `cut-acquirers`, 60 SDK calls returned normally with
status 202, and 16 of those refunds later failed. A draining host refused captures and refunds for five
minutes a day. Unsent refunds used up a payment's 100. One capture that the acquirer always rejected kept
its batch open for ever.

## Options

Only the last was built.

| Option | Judgement |
| --- | --- |
| Resend a refund under its own reference | `a` blocks an original after its reversal, `d` and `e` decline it after 60 s, and `e` and `f` would pay both copies. A late void would also hit the new copy. |
| Give the one record a new reference and batch | A batch is a range of sequence numbers whose content must never change (S2). |
| Let the duty gateway send from the leader's call queue | It would need its own send deadline, outcome reports and drain, which `PaymentClient` has. |
| **Each further attempt is an operation** | It gets a reference, a time, a batch, one send and resolution from the existing code. The first attempt is the merchant's operation, so the usual case costs nothing. |

All attempts of a capture reach the acquirer under one reference, so the acquirer's rejection of a repeat
still protects it. An attempt only gives it a batch.

## Why P8 is as safe as before

The old rule sent a refund once, and a void made sure that a failed one did not settle. The merchant was
then told to repeat it under a new key, which could happen *before* the void was confirmed. The new rule
makes the same second request, under a new reference, and only afterwards:

- The earlier attempt has a committed outcome other than approved, so the ledger never posts it (P2).
- Under terminal capture it is in no batch, and cannot settle whenever it arrives.
- Under host capture its void is sent after the age limit, the call timeout and the visibility lag. By then
  the host has the request or will decline it. A matched void has removed it, and an unmatched one proves
  that there is none. Without an age limit, reconciliation remains the defence, as for a sale.
- A void that is too late approves the refund. A refused void leaves it pending, with an exception.

The first design took every acknowledgement as confirmation. Reading the simulated acquirer showed that one
which hides its results also acknowledges the void of a settled refund, so an inquiry now follows.

An adopted refund is posted in the open batch although the host settled it in an earlier one, and both
reports show a difference. Keeping the earlier batch open for it would let one item block all others.

An authorization is different. A second one holds the customer's funds at once, nobody has promised the
merchant that it will succeed, and the customer may have paid in another way meanwhile.

## What the simulator found

- Voided attempts first counted as rejections, so ten minutes of 5xx responses failed every refund. They now
  have their own limit, which takes more than a day.
- A refund that the leader held back after a restore was always the oldest task. Each refusal paused the
  sender, so nothing behind it was sent. A refused task now waits at the leader.
- The check for partial approvals voided an authorization whose partial capture a restore had lost.

## On a running cluster

One run of 120 s on a shared machine, at 400 payments a second with a lifecycle share of 0.4 and lags
scaled by 0.1. The faults were one gateway's acquirer links, dropped responses, two acquirers down, a close,
and `cut-acquirers a --deliver-on-heal`. All 11,444 refunds were approved and settled once, 289 of them
through a later attempt and 76 after a failed one. None of 6,458 inquiries was rate-limited.

## Limits

- After a restore, an attempt from the lost gap has an unknown reference. The operator must void or adopt
  it before the hold ends, or the refund is paid twice.
- A capture that was in doubt, and whose repeats are then rejected eight times while inquiries fail, is
  declined although the first copy may have arrived. The match of the final report raises an exception.

## Tests whose expectations changed

| Test | Before | Now |
| --- | --- | --- |
| `PaymentLifecycleTest`, a refund in doubt | A second full refund is `ALREADY_REFUNDED`; a void releases the amount | It is retryable; only a decline releases the amount |
| `PaymentLifecycleTest`, an unsent capture | It is in doubt | It is deferred, and its attempt posts once |
| The review's 100 unsent refunds | Each fails | None can fail, so the test uses 100 declined ones |
| The review's second full refund | No refund is paid after the heal | The first is paid once (`DeferredOperationTest`) |
