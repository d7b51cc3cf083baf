# A deleted customer's card keeps its number (open)

**Found by** a model-run review during the fix of F152. It was not shown on real processes.

**Symptom.** A request binds a card while its customer's deletion runs. The card cannot pay, but its number stays until the card or the customer is redacted.

**Cause.** The deletion erases the cards that each shard has bound so far. Unlike a redaction, it leaves no mark there that covers a later binding.

**Fix.** None was tried. It needs such a mark, which is a new effect on stored state.

**Test.** `ErasureTest.erasesTheNumberOfACardThatIsBoundDuringItsCustomersDeletion` is expected to fail.
