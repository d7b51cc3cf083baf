# A restarted leader applied the refund limit of 0.1.0

## Symptom

A model-run tester found it on real processes. After restarts and a switchover, an idle shard refused a payment's
100th approved refund, because it counted a failed one.

## Cause

The leader's check used the format of the last applied command. A replica that opens at a checkpoint has applied none.

## Fix

`PaymentLifecycle.checkAdmission` takes the format as a parameter: the view's in the leader, and the command's when it
is applied.

## Test

`PaymentLifecycleTest.leaderThatOpenedAtCheckpointCountsNoFailedRefund` fails without the fix. It counts commands,
because the mark of a rejected key would itself update the format and hide the wrong verdict. In the script the refund
gets 200.

## Cost

None.
