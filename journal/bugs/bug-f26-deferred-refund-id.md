# F26 and H11: exceptions named a deferred refund by its attempt's id

**Found by** a model-run tester (F26: the documented review voided 8 of 8 succeeded refunds) and by review (H11).

**Cause.** Each attempt of a deferred refund has its own reference, and only that reaches the acquirer.

**H11 is fixed.** Where the ledger has the attempt, exceptions and `reconcile` now name the merchant's refund. Reads fill that in, so it also
covers stored exceptions. On real processes, the `missing_from_report` of a deferred refund had the id that its merchant held.

**F26 is fixed in part.** Where the attempt is lost, the link exists nowhere: an acquirer's line has a reference, an id, an amount and a
currency. The manual now says to match such a line by its amount, and `adopt --refund` restores the merchant's id, and with it the event ids.
`object_id` is still the attempt's, so the original script, which matches by id alone, would still void the refunds.

**The rest is open.** There are two cases.

- *An earlier attempt was voided.* The next needs another reference, or a repeated void would reverse it (P8). A reference that encodes its parent does not fit: of the 49 bits
  of a sequence number, skips can use 42.
- *No earlier attempt reached the acquirer,* as in the original script. The attempt could use the parent's reference, so this is not impossible. That was tried, and failed.

**The attempt.** Such an attempt was sent under the parent's reference, and lines, verdicts and voids were mapped to it. The acquirer then had the merchant's id. The simulator's rule
that no refund reference is sent twice failed in 10 of the first 187 seeds with a restore, a backlog, operators' remedies, random errors and gateway faults. In the one that was traced, the refund was pending in the archive, the lost history
had sent it, and `resubmit` sent it again under the same reference. The restored ledger cannot know that the reference is unused. By reading, the search at an acquirer without a list
does not ask about a reference from before the gap, so such a refund can be paid twice, and a delayed void of the lost attempt would reverse the new one. A further attempt would need to search every pending refund's
reference, and to give it up after a gap. The code was not kept.

**Tests.** `AdoptionTest.adoptsAnAttemptOfALostRefundUnderTheMerchantsId`. `sendsADeferredRefundUnderTheReferenceThatItsMerchantHolds` is expected to fail.

**Rerun.** A copy of the script follows the new step, and also requires that each refund is paid and readable under the merchant's id. All 8 were, with no open exception.

**Cost.** Format 3, and an option.

## A second look

The further attempt was designed by reading, and not built. Beside the search of every pending refund's reference, it has a third problem. A gateway's report names only a reference, and is retransmitted until a leader answers.
A late copy of the first send's "not sent" would then end the later attempt under the same reference, although that one was sent, and the refund would be paid twice. Reports would need the attempt's id, and late responses
from an acquirer have none. The case of a voided attempt would remain.

## The reference in the refund

From format 4, a refund that has succeeded shows the acquirer's reference in `destination_details.card.reference`. That covers both cases without touching references:
every merchant that saw a success holds the `transaction.reference` that `reconcile` prints. `RefundWriterTest` covers the field.

A copy of the script that matches by this field, and passes `refund` to `adopt`, ran on real processes. All 8 refunds were paid, and read `succeeded` under the merchant's id and with the same reference. No exception stayed open.

**The original script still fails,** because it compares only `object_id` with `id`. In that run, none of the 8 pairs was equal. To pass, an attempt's reference must determine its refund's.
At an acquirer without a list, the search must also be able to enumerate the lost references from the archive's last one:

| Reference of an attempt | Why it fails |
| --- | --- |
| Derived from the refund's, such as the next number or spare bits of the shard | For a refund that is pending in the archive, it precedes the gap. That is the attempt above, with its double payment |
| A new number, with the distance to the refund in spare bits | The search cannot guess the distance |
| A new number that is chosen so that its low bits hold the distance | It skips up to the distance itself, and the search ends after 128 misses |

Those three were examined by reading. A refund that its merchant saw only as pending must still be matched by amount.
