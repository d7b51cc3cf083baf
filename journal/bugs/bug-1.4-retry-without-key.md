# 1.4: a retry repeats a lost payment unless its key is adopted

**Found by** review.

**Cause.** The key was stored only in the lost journal, and no acquirer receives it.

**Fix.** A key can be adopted [later](bug-f24-repeated-adopt.md), [during a close](bug-f25-closing-batch-blocks-keys.md) and after the hold. Until the operator decides a lost
payment, its shard refuses every new payment of the same kind, amount and currency with 503. A retry has the same key, and so the same shard. The line of a captured
payment has only the captured amount, so it stops every authorization of at least that amount.

**Two cases remain.**

- *Adopted without its key.* The retry and a new order of the same price are the same request but for a key that the ledger has never seen. Keys never expire, so refusing both would be permanent.
- *The hold is released before the search has found the payment.* Any request can then be the retry, and only refusing all of them is safe. That is the hold, which the operator has ended.

**Tests.** `AdoptionTest.chargesNoRetryOfALostPaymentWhoseKeyIsNotAdopted` and `refusesOnlyAPaymentThatALostPartialCaptureCanBelongTo` fail without the fix.
`chargesNoRetryOfAPaymentThatIsAdoptedWithoutItsKey` is expected to fail. The test of a key that was used after the hold now uses it for another amount.

**Rerun.** After the release the retry got 503, and after the adoption `request_already_succeeded`.

**Cost.** Availability: until the operator has decided the gap, other merchants' payments of those prices get 503 too.

**Check of the argument.** A model-run check, by reading, confirmed that no fix exists for the first case. The second is a choice: nothing makes `release-hold` wait for the search,
and a shard could answer 503 to every payment until its gap is searched. One acquirer's outage would then stop all payments after a restore.

**Attempt at the second case.** `mayRepeatLostOperation` refused every payment while any acquirer's search of the gap was unfinished.
`AdoptionTest.chargesNoRetryOfALostPaymentIfTheHoldIsReleasedBeforeTheSearchEnds` then passed, and no other test of a gap that was run failed. It was not kept, and that test is expected to fail.
In that test the acquirer takes payments and refuses only its list and inquiries. With the change, such an acquirer would stop every merchant's payments at all acquirers, and `release-hold` could no longer end the outage.
