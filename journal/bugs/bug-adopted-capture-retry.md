# The retry of an adopted capture got a final error, although the customer was charged

**Found by** a model-written scenario on real processes: 15 orders a second with captures and deferred refunds, the loss of every disk during a close, a restore by the manual, retries,
a second loss before any further archiving, a second restore, and a comparison of every request with the acquirers' records.

**How it showed.** Every retry of an adopted capture got 400 `payment_intent_unexpected_state`. For 13 captures that was the merchant's only response, and they settled.

**Cause.** An adoption takes one key, which is the payment's.

**Fix.** A payment has one capture, so a request for the amount of an adopted one gets `request_already_succeeded`. That needs no key.

**Test.** `AdoptionTest.reportsTheSuccessOfAnAdoptedCaptureToItsRetry` fails without it.

**Rerun.** In the second run the script's operator resumed a refund that its merchant had seen fail, because it looked only for ids that a 200 or 202 had returned. That refund was paid.
The manual now says where to find such a refund's key. In the third run all 900 requests agreed with the acquirers' records and the balances, and no exception was open.

**Cost.** None measured.
