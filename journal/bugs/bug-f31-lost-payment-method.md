# F31: the retry of an adopted payment got `resource_missing`

**Found by** a model-run tester: 6 of 6 retries whose payment method was lost.

**Cause.** The lookup of the payment method threw its error in a callback, outside the code that looks up the key before any refusal.

**Fix.** That callback now runs under `runOrReplay` too, with the checks of the stored card.

**Test.** `LostObjectTest.reportsAnAdoptedKeyAlthoughThePaymentMethodIsMissing`.

**Rerun.** All 6 got `request_already_succeeded`.

**Cost.** One more read for a request with a wrong payment method.
