# 1.4: a retry repeats a lost payment unless its key is adopted

**Found by** review. **Open in part.**

**Fixed.** A key can now be adopted [later](bug-f24-repeated-adopt.md), [during a close](bug-f25-closing-batch-blocks-keys.md) and after the hold. The
restriction to the hold existed because a proposed intent could take the key's index slot. The leader now refuses that one key while its adoption is uncommitted.
If a retry came first, the adoption is refused, and the lost item stays an open exception.

**Open.** If the hold is released before a key is adopted, the retry of that payment is a new payment. The key was stored only in the lost journal, and no acquirer
receives it. The shard could only refuse every payment with the amount and currency of an open item, and every payment at all until the search has ended.
With common prices that is the hold itself, which the operator has chosen to release, so it was not built.

**Tests.** `AdoptionTest.storesTheKeyOfARepeatedAdoption` and `refusesAKeyThatARetryHasUsedAfterTheHold`. `chargesNoRetryOfALostPaymentWhoseKeyIsNotAdopted` is expected to fail.

**Rerun.** Not repeated on real processes: two runs of a new script were invalid before the restore, because it could not keep its refunds pending.

**Cost.** None.
