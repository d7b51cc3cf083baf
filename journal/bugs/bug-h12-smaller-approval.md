# An approval of less than the amount was posted in full

## Symptom

A model-run review found it by reading. It was reproduced in tests.

## Cause

Only `Resolver` compared amounts. The ISO codec dropped field 4, and `OutcomeService` ignored the amount that a
response listed.

## Fix

The codec lists the approved amount. The leader turns a smaller approval of a payment or refund into a decline and
voids it, as for code 10. A capture cannot be voided; the final report compares its amount.

## Test

`FinalRefusalTest.declinesAndVoidsApprovalOfLessThanAmount` and `IsoCodecTest.listsTheAmountOfAnApproval` fail without
the fix.

## On real processes

Proxies lowered the amount in 24 ISO and 16 JSON approvals. All 40 payments got 402 `insufficient_funds`, and each approval was reversed.

## Cost

The report of an ISO approval is a few bytes longer if the host echoes the amount.
