# Changing a merchant's id at an acquirer

## Problem

Calls took the merchant's ids from its current profile. After a change, a host did not find an earlier sale, so a void missed it and the sale settled.
After a removal the calls were not sent at all.

## Options

| Option | Verdict |
| --- | --- |
| Refuse a change until the merchant is excluded and a batch has settled | Not safe. Refunds and captures continue during an exclusion, so one can be sent under the old id and voided under the new |
| Never change an id | Safe, but a typing error would be permanent |
| Ids with a time from which they apply | A capture, a batch line and the void of a stray do not carry their payment's time, and gateways learn of a change at different times |
| **The payment stores the revision of the merchant's accounts** | **Chosen.** The profile keeps replaced accounts. It costs 3 bytes a payment |

A gateway that knows no profile of the merchant does not send a call whose revision had ids. One whose copy is merely behind uses the newest ids that it has,
because a restore can lose a revision for good, and the call would then never be sent.

The category has no history, so an import cannot remove it while a dialect requires it. An import also encodes each value in every dialect, first as a dry run.

## A second bug

The test that checks the revision in each kind of call found inquiries that had none. The sweep for duplicates had reduced each payment to its reference and time,
so its inquiries named no merchant, amount or kind. A host that needs one of these would have shown no duplicate.
