# F25 and H7: a close, or an operation in doubt, made keys unadoptable

**Found by** a model-run tester (F25: 6 of 6 retries charged again) and by review (H7).

**Cause.** `adopt` was refused while the batch closed, or while a refund's payment had an operation in doubt. Neither need end during the
hold, and keys were accepted only during it.

**Fix.** The adoption is stored on its exception with the remedy `adoption_pending`, and its key is claimed at once. The leader repeats it when
the obstacle has gone (`DecisionService`). Adopting into the next batch at once was not chosen: it covers neither a host nor H7.

**Tests.** `AdoptionTest.reservesTheKeyWhileTheBatchClosesAndAdoptsAfterwards` and `reservesTheKeyOfARefundWhileItsPaymentHasAnOperationInDoubt`.
`LostHistoryTest` expected the refusal "in doubt", and now expects the pending adoption, with the same checks of the money.

**Rerun.** None of 100 keys was refused, and no retry charged again. For H7, a lost refund whose payment had another in doubt got `adoption_pending`. Its retry was rejected, and it was paid once.

**Cost.** Format 3: a remedy and two indexes. Each leader scans one key range a second. A pending adoption settles one batch later.
