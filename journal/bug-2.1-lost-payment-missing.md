# 2.1: a follow-up of a lost payment got a final `resource_missing`

**Found by** review, and shown in the simulator.

**Cause.** The shard treated every unknown reference as one that does not exist.

**Fix.** A reference from the first gap onward that the ledger lacks gets 503 during the hold, while any acquirer is searched, and while
an `unrecorded_transaction` under it is open. That covers reads too, and during the hold the lookup of an unknown key. An exception that release
0.2.0 raised is not in the index by reference, so it does not have this effect; `LostRefundsTest` has that as an expected failure.

**Tests.** `AdoptionTest.rejectsNoRefundOfALostPaymentBeforeTheOperatorDecides`, `LostObjectTest`.

**Rerun.** Not repeated on real processes: two runs of a new script were invalid before the restore, because it could not keep its refunds pending.

**Cost.** In those periods a mistyped id can get 503, and during the hold so does an invalid payment request. A field in a response, and an index of format 3.
