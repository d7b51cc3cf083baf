# 2.1: a follow-up of a lost payment got a final `resource_missing`

**Found by** review, and shown in the simulator.

**Cause.** The shard treated every unknown reference as one that does not exist.

**Fix.** A reference from the first gap onward that the ledger lacks gets 503 during the hold, while any acquirer is searched, and while
an `unrecorded_transaction` under it is open. That covers reads too, and during the hold the lookup of an unknown key. The first fix indexed only the exceptions
of format 3. The leader now builds that index in memory from the stored exceptions, so it covers those of release 0.2.0 too.

**Tests.** `AdoptionTest.rejectsNoRefundOfALostPaymentBeforeTheOperatorDecides`, `LostObjectTest`, `LostRefundsTest`.

**Rerun.** A refund and a read of a lost payment got 503. So did a read after an upgrade, where release 0.2.0 had raised the exception.

**Cost.** In those periods a mistyped id can get 503, and during the hold so does an invalid payment request. A field in a response. After a gap, a leader with an open exception reads all exceptions once, on its loop; that was not timed.
