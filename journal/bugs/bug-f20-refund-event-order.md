# Refund events were listed against the order of their totals

## Symptom

A model-run tester found it on real processes. With concurrent refunds of one payment, the newest `charge.refunded`
event could have an older `amount_refunded`.

## Cause

Totals follow the order of the decisions, while lists order one millisecond by reference.

## Fix

From format 3 a payment's state holds the time and reference of its last approved refund. A refund that would be
listed before that one advances the journal time by a millisecond. Events that are already stored keep their order.

## Test

`PaymentLifecycleTest.listsRefundEventsOfOneMillisecondInTheOrderOfTheirTotals` fails without the fix. The script
finds 0 of 300 events out of order.

## Cost

Two more fields in a refunded payment's state, and one more read of it for each approved refund.
