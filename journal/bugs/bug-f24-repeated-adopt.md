# F24: a repeated `adopt` dropped its key

**Found by** a model-run tester: the command exited with 0, and 6 of 6 retries charged again.

**Cause.** A repetition was recognized by its action alone.

**Fix.** `Adoptions` compares the merchant, payment, refund and key with the ledger and with earlier adoptions, and refuses a
contradiction. A record never changes, so a new key is stored as a `KEY_CLAIM` without a fingerprint, which a lookup by key follows.

The same mistake made `void` succeed on a closed exception whose refund the close had canceled. That is now refused.

**Tests.** `AdoptionTest`. `LostHistoryTest` gave a payment id to every adoption, which was ignored; it now gives it only to the refund.

**Rerun.** No key of 6 settled twice.

**Cost.** Format 3. A field that does not apply is now refused. A repeated adoption is refused until an upgrade has finished.
