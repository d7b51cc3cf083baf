# A capture that took effect got a final 402

## Symptom

A model-run tester found it on real processes. A capture's response was lost, and an ISO 8583 host then refused
inquiries and captures. The merchant got 402, and the host settled the charge. A review named a second path (H1): a
gateway's late decline of the original, while a resubmission takes effect.

## Cause

An ISO host refuses a capture with a decline code. `Resolver` and `OutcomeService` took every decline as final. Only a
rejection was known to say nothing about earlier sends.

## Fix

`Resolver` proposes the decline of a resubmission as a rejection. `OutcomeService` lets a gateway's decline decide
only a capture that nobody can have resubmitted: it is not in doubt, its parent is not, and it is not an overdue one
of an earlier term. Any other leads to an inquiry. No resolution starts while a report awaits its commit. All of this
is in the leader.

## Test

`DeferredOperationTest.approvesACaptureInDoubtAlthoughItsRepetitionsAreDeclined` and
`FinalRefusalTest.lateDeclineDoesNotDecideCaptureInDoubt` fail without the fix. The model acquirer now also declines a
capture that it has executed, which had hidden the bug from the schedules. The guards for an earlier term and for an
uncommitted report have no test of their own.

The script now shows 0 of 11 wrong answers at `e`, and 0 of 16 at `d`. For H1, a proxy held the first send of 12 captures, and declined it when the
resubmission arrived. All 12 were approved.

## Cost

A true decline of a capture in doubt needs an inquiry. If the acquirer's inquiries do not show declined captures, the
capture stays pending, with `capture_unresolved`, until an operator uses `mark-failed`.
