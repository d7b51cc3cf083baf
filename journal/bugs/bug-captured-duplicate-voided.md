# A captured duplicate was voided once its twin was adopted

**Found by** review.

**Cause.** A listed capture counted as possibly lost only if its authorization preceded the gap. If the authorization was itself adopted from the gap, the
capture of its duplicate was a stray, and was voided without an operator (S5).

**Fix.** Every payment that the lost history knew counts, so the capture stays an `unrecorded_transaction`.

**Test.** `AdoptionTest.voidsNoCapturedDuplicateOfAnAdoptedAuthorization`. It was not repeated on real processes.

**Cost.** Format 3.

A related lead was changed without a reproduction or a test: exceptions without a transaction id can share an id across shards, and a command
took the first even if it was closed. It now takes the first open one.
