# F151: a redacted card could be attached, and paid again

**Found by** a model-run tester, with `recovery/redacted-card-can-be-attached`.

**How it showed.** A payment saved its new card without a customer, and a job redacted that card. `attach` returned 200, and a renewal was approved.

**Cause.** A payment keeps its ciphertext until the card horizon, for reversals. `StoredCard.isErased` tested only for an empty ciphertext.
Nothing ordered a redaction against an `attach` in flight either.

**Fix.** A card with redacted details counts as erased. In format 5 a redaction first commits a `REDACTED_CARD` entry in the card's shard, then reads the owner,
and commits the same entry in the owner's shard. `CustomerTable.permitsChange` refuses a binding, a pending save or an attachment for such a card.
A card that release 0.4.0 attached after its redaction no longer pays. Its copy of the number stays until it is detached or redacted again, since only a gateway can read it.
A payment now also confirms the read of a card that is bound but not attached, because a later leader can have erased it.

**Tests.** `StoredCardUseTest.refusesToAttachTheRedactedCardOfAPayment` and `ErasureTest.refusesToBindOrAttachARedactedCard`.

**Script.** It passes on real processes.

**Cost.** Up to two more commits for a card's redaction, and one table read for each binding and attachment. Format 5.
