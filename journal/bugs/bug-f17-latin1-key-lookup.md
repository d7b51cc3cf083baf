# The lookup by key missed a key that was sent as Latin-1

## Symptom

A model-run tester found it on real processes. `GET /v1/payment_intents?idempotency_key=` returned an empty list for a
charged payment, and its event had a damaged key. Another tester found the same damage in the settlement report.

## Cause

A key is stored as the header's bytes, and these three places assumed UTF-8.

## Fix

They use `KeyEncodings`. The lookup tries UTF-8 and then Latin-1.

## Test

Both tests of `Latin1KeyTest` fail without the fix. The report has no unit test. Both testers' scripts pass.

## Cost

A second read, for a non-ASCII key that has no payment as UTF-8.
