# A switchover waited for the deferred backlog

## Symptom

A model-run tester found it on real processes. With 1,000 deferred refunds, a switchover held all new payments for 9
to 15 s.

## Cause

The draining site kept starting deferred attempts, and the drain waits for every call in flight.

## Fix

While the view is draining, leaders refuse further attempts and refunds of stray charges. The incoming site sends
them.

## Test

`PaymentLifecycleTest.startsNoFurtherAttemptDuringSwitchover` fails without the fix. In the script, on a busy machine,
the switchover added at most 3,022 ms, with no error in 107 payments.

## Cost

The backlog pauses for the switchover.

## Not examined

A gateway that stops on SIGTERM had [the same fault](bug-sigterm-deferred-attempts.md).
