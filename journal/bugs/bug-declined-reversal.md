# A declined reversal counted as a completed void

## Symptom

A model-run tester found it by reading. In the simulator, a refund whose reversal was answered with `declined` was
then sent again while its first attempt stood. It was not shown on real processes, because the sandbox never gives
that answer.

## Cause

`VoidSender` handles the answers to reversals and inquiries in one switch. A decline means "the original had no
effect" only for an inquiry.

## Fix

A declined reversal counts as a refusal. The model acquirer's decline fault now includes reversals.

## Test

`StuckOperationTest.repeatsNoRefundWhoseVoidIsDeclined` fails without the fix.

## Cost

None.
