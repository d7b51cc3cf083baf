# F154: redacting a card erased the data of the payment that brought it

**Found by** a model-run tester, with `recovery/card-redaction-erases-payment`.

**How it showed.** After a job for only the card, its PaymentIntent had lost its description, metadata and shipping address.

**Cause.** Such a card has its payment's reference, and `DataEraser` redacted whatever object had that reference.

**Fix.** For a card that a payment holds, the job commits the entry of [F151](bug-F151-redacted-card-attached.md), erases the number and redacts the customer's copy.
The payment keeps its details, as a payment with a stored card does. A read of such a card asks its shard for that entry, which costs one more round. Data that was already erased cannot be recovered.

**Not changed.** Redacting a PaymentIntent still erases an unattached card that came with it, because the payment's record is that card's only copy.
`attach` now refuses that card. It used to attach it without an expiry date.

**Test.** `StoredCardUseTest.redactsTheCardOfAPaymentWithoutThatPayment`.

**Script.** It passes on real processes.

**Cost.** Until the cluster has format 5, such a job gets 503 and stays `redacting`.
