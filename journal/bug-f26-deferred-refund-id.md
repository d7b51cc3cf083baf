# F26 and H11: exceptions named a deferred refund by its attempt's id

**Found by** a model-run tester (F26: the documented review voided 8 of 8 succeeded refunds) and by review (H11).

**Cause.** Each attempt of a deferred refund has its own reference, and only that reaches the acquirer.

**H11 is fixed.** Where the ledger has the attempt, exceptions and `reconcile` now name the merchant's refund. Reads fill that in, so it also
covers stored exceptions. On real processes, the `missing_from_report` of a deferred refund had the id that its merchant held.

**F26 is fixed in part.** Where the attempt is lost, the link exists nowhere: an acquirer's line has a reference, an id, an amount and a
currency. The manual now says to match such a line by its amount, and `adopt --refund` restores the merchant's id, and with it the event ids.
`object_id` is still the attempt's, so the original script, which matches by id alone, would still void the refunds.

**Considered, and not built.** Sending every attempt under the parent's reference lets a repeated void reverse the next attempt. Doing so only
for a refund that was never sent avoids that, but after a restore the ledger cannot know that it was never sent. A reference that encodes its
parent lies outside the ranges that batches and the search use.

**Tests.** `AdoptionTest.adoptsAnAttemptOfALostRefundUnderTheMerchantsId`. `sendsADeferredRefundUnderTheReferenceThatItsMerchantHolds` is expected to fail.

**Rerun.** A copy of the script follows the new step, and also requires that each refund is paid and readable under the merchant's id. All 8 were, with no open exception.

**Cost.** Format 3, and an option.
