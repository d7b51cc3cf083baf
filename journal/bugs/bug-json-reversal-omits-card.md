# A JSON reversal never named the card

**Found by.** A model-run tester of this round, before the fixes.

**How it showed.** With `reversal_key: reference-and-card` over `http-json`, the void was refused, and a failed payment kept its approval.

**Cause.** Only the ISO codec read the encrypted card.

**Fix.** The JSON reversal has `card_number`.

**Test.** `HttpLinkTest.namesTheCardInAReversalThatNeedsIt`, which fails without the fix.

**On real processes.** The tester's script passes.

**Cost.** None for other settings.
