# 3.3 and 3.6: what waits for an operator after a gap

**Found by** review. Each wait that remains prevents wrong money in a history that the ledger cannot rule out.

**3.3.** A payment was open in the archive, and its acquirer answers no inquiry. In one lost history the merchant was told that it succeeded. In another it
was told that it failed, and the void was not yet sent. The archive and the acquirer are the same in both, even if a list shows the approval. Either automatic
decision contradicts a final answer in one of them (P2), so only the merchant's record can decide. A model-run check, by reading, confirmed that.
The same doubt exists when an inquiry is answered, and there the payment is [approved](bug-1.11-unrecoverable-data.md).

**3.6.** Until the search ends, the retry of a lost capture or refund looks exactly like a new request, because its key is lost. A refund's line does
not name its payment, so a lost refund may belong to any older payment of its shard and acquirer. Sending the request can pay twice.
The wait was wider than that: a lost refund also stopped the refunds of payments that are smaller than it, and so cannot own it. Those now go ahead, which
`AdoptionTest.acceptsAFullRefundWhileALostRefundExceedsItsPayment` shows; it was not run on real processes.
An undecided lost refund in another currency stops nothing either; `stopsARefundOnlyForALostRefundInItsCurrency` fails without that. The leader subtracts those from the stored counts, so no format changes.
On real processes, with 24 lost refunds in EUR undecided, 12 of 12 full refunds in USD succeeded, and 6 of 6 in EUR got 503.
A `stray_refund`, and a lost refund whose void or adoption is pending, still count in every currency.
The fix of [1.3](bug-1.3-search-resumes.md) makes the wait longer at an acquirer without a list.

The tests of these waits are in `LostDecisionTest`, `RetryAfterGapTest` and `FollowUpAfterGapTest`. `AdoptionTest` has a test of each that is expected to fail.
