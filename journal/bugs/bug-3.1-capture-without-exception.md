# A pending capture or refund had no open exception

## Symptom

Settlement seed 1720840 failed, and a model-run tester showed it on real processes: a capture without a result had no
exception after its first close, and no command could end it once an operator had closed the exception. A review found
two more cases: the same for a refund's `void_refused` (H6), and a mere rejection that closed `refund_unresolved`.

## Cause

`StuckItems` ignored a capture's first attempt, never raised a closed exception again, and took a rejected attempt for
the refund's decision. `close-exception` did not look at the operation.

## Fix

From format 3, a capture raises `capture_unresolved` at its first close, and when its first resubmission is refused.
`close-exception` is refused while the capture or refund is pending. A rejection leaves `refund_unresolved` open. An
exception that an earlier release closed accepts its actions while its operation is pending.

## Test

Three tests of `StuckOperationTest` fail without the fix. The handling of an exception that an earlier release closed
has no test. `DeferredOperationTest.movesACaptureWithAnUnknownResultToTheNextBatch` required no exception at all; it
now requires one for each capture, closed as resolved.

Other changes alter what a seed draws, so seed 1720840 was run on release 0.2.0 with only the earlier exception added,
and unchanged waits. It passed. In the script `mark-failed` now succeeds, and the capture gets its 402.

## Cost

Each capture that is in doubt at a close raises an exception, which closes with its result.

## H6 on real processes

At `b`, `close-exception` on a pending refund's `void_refused` got 409, `mark-failed` was accepted, and the refund then succeeded.
