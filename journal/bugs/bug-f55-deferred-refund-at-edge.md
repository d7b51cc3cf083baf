# An edge held the 202 of a deferred refund for 10 s

## Symptom

A model-run tester found it on real processes. While an acquirer was down, each refund through an edge got its 202
after 10.1 s.

## Cause

`OutcomeResponse` said only "pending", so the gateway took the refund for one in doubt, and asked the edge to wait.

## Fix

The response says whether the operation is deferred.

## Test

`FinalRefusalTest.marksRefundThatWasNotSentAsDeferred` fails without the fix. In the script, 10 refunds got 202 after
230 to 328 ms.

## Cost

One new field, which an older gateway ignores.
