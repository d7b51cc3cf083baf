# After the fix of F155, a failed attempt erased a card that another one had approved

**Found by** a model-run tester of that fix, with `concurrent-decline-unsaves-approved-card` (a regression) and `copy-pays-without-cvc` (also in 0.4.0). The void came from the same tester's review.

**Symptom.** Of two concurrent payments that saved one new card, one was approved and one declined. The customer then often had no card. Separately, the copy of a new card paid without a CVC.

**Cause.** Both attempts read the CVC, and the decline erased the stored number before the save read it. A copy was made without the kept CVC.

**Fix.**

- If only the stored number is erased, the save takes the number from its approved payment. A redaction, a detachment and a customer's deletion still refuse it.
- A void erases no card whose CVC an approval has erased meanwhile. Stores that lose the CVC in that interval look the same, and the card then pays without one, as after any such loss.
- A copy keeps the original's CVC.

**Still open.** A concurrent decline erases the card if the approved request was a SetupIntent, or a payment that names no customer to save it for. `StoredCardDefectTest` shows the payment as an expected failure.
A fix needs the stores to give the CVC to one attempt at a time. It was not tried.

**Tests.** In `StoredCardUseTest`: `anApprovedPaymentSavesACardWithoutANumberUnlessThatIsRedacted`, `keepsACardThatWasApprovedBeforeItsFirstAttemptIsVoided` and `theCopyOfACardCarriesItsCvc`.

**Cost.** One more read for such a save, for the void of a first attempt, and for the copy of a card with a CVC.
