# After the fix of F155, a replayed decline erased another card

**Found by** a model-run tester of that fix, with `replayed-decline-erases-another-card`.

**Symptom.** A PaymentIntent was declined and got a new stored card. A retry of the first confirmation then erased the new card, which no issuer had seen.

**Cause.** `KeptCvcs` applied the outcome of whichever operation held the idempotency key to the PaymentIntent's current card.

**Fix.** An outcome counts only if its operation names that card.

**Test.** `StoredCardUseTest.ignoresTheReplayedOutcomeOfAnotherCard` fails without the fix. The script passes on real processes.

**Cost.** None.
