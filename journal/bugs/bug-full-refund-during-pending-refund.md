# A refund without an amount returned too little

## Symptom

Two model-run reviews found it by reading, and a model-run tester showed it on real processes. A refund without
`amount` succeeded while a partial refund was pending. That one then failed, and the payment was not refunded in full.

## Cause

`PaymentLifecycle.checkAmount` computed the remainder as if pending refunds had succeeded.

## Fix

From format 3 such a request waits for the pending refunds, like any other whose answer depends on them.

## Test

`PaymentLifecycleTest.refundOfRemainderWaitsForPendingPartialRefund` fails without the fix. In the tester's script the
refund now returns 1,000 of 1,000.

## Cost

The request gets 503 after 4 s while another refund is pending, which can last hours in an outage. One that names its
amount is accepted.
