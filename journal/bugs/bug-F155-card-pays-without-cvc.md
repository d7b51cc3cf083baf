# F155: a stored card paid without its CVC

**Found by** a model-run tester, with `records/cvc-dropped-on-lookup-timeout`. The other paths came from the known issues and a model-run review.

**How it showed.** While a gateway could not reach one store, first payments were approved without a CVC. A card also paid without one after a decline, after a void,
and after a SetupIntent had received it.

**Cause.** A timeout and an unknown card key both read as "no CVC is kept". Only `incorrect_cvc` erased a card, though every outcome erased its CVC. A SetupIntent's new card never kept its CVC.

**Fix.**

- A timeout of a lookup or of a write to the vault, and an unknown key, get 503.
- An attempt that carried the CVC and is declined or voided erases the card. A marker replaces the CVC at once, and refuses the card until that erasure has committed.
- The gateway watches a pending payment, and applies its outcome in the same way. The CVC stays until then.
- A SetupIntent's new card keeps its CVC like any stored card.

The decline of an attempt without a CVC erases nothing. Otherwise one `insufficient_funds` would destroy a card that a merchant has stored for renewals, and no CVC check would gain.

**Still open.** If the gateway dies before it has applied the outcome, and nobody retries the request, the CVC expires after 30 minutes and the card can pay without it.
The same holds for a payment that is pending for longer than that, until its decision. A fix needs a replicated record of each first use. It was not tried. `StoredCardDefectTest` shows the first case as an expected failure.

**Tests.** Six tests of `StoredCardUseTest`, from `answersATimeoutOfTheVaultWithARetryableError` on.

**Script.** It passes on real processes: none of 496 first payments lacked its CVC.

**Cost.** Storing a card with a CVC waits for one more round trip to a store. That and its first payment get 503 while the store is unreachable. A shopper enters the card again after a void.
