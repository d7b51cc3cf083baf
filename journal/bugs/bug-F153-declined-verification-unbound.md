# F153: after a declined verification, a card paid for another customer

**Found by** a model-run tester, with `shops/declined-verification-leaves-card-unbound`.

**How it showed.** The issuer declined a SetupIntent for one customer. The card then paid without a customer and for another one, and was attached to that one.

**Cause.** SetupIntents and `attach` bound the card only after an approval.

**Fix.** Both requests commit the binding before they call the issuer. That also puts the card in its customer's erasure index.
Cards that release 0.4.0 left unbound stay so: only encrypted content links them to a customer. `StoredCardDefectTest` shows that as an expected failure.

**Test.** `StoredCardUseTest.aDeclinedVerificationBindsTheCardToItsCustomer`, for both requests.

**Script.** It passes on real processes.

**Cost.** One commit for a declined verification. A SetupIntent's binding no longer overlaps its pending save, which adds one commit's latency.
