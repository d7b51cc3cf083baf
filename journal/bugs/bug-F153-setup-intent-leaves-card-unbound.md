# A SetupIntent left its card unbound

**Found by** a model-run tester of the fix of F153, with `setup-succeeds-without-saving-card` (a regression of that fix) and `unconfirmed-setup-card-survives-redaction`.

**Symptom.** A SetupIntent that got its customer during the verification succeeded without saving the card. The new card of an unconfirmed SetupIntent survived its customer's redaction.
Both cards paid for another customer.

**Cause.** Only the call to the issuer bound the card, and a confirmation that repeats after a conflict reuses that call's result.

**Fix.** Each repetition binds the card to the current customer, also after a decline. A card from `payment_method_data` is bound as soon as it is stored, if the SetupIntent has a customer.
A card that was entered before the SetupIntent had a customer is bound only by the confirmation, like any stored card.

**Tests.** `StoredCardUseTest.bindsTheCardToACustomerThatIsSetDuringTheVerification` and `anUnconfirmedSetupIntentBindsItsNewCardToItsCustomer` fail without the fix. Both scripts pass on real processes.

**Cost.** One more commit for an unconfirmed SetupIntent with a new card. After a change of its customer, it needs the card again.
