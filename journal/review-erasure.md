# Review of erasure and retention

A model-run review, by a reviewer that wrote none of the code. It looked for anything that is deleted too early.

## What broke

| Find | Evidence | Fix |
| --- | --- | --- |
| `ledger check` reported "replicas differ" beside a store of 0.3.0. The audit's digest left out the card and details in every format | A sandbox of 0.3.0 with one upgraded store: the check failed before the fix, and passed after it. `ErasureTest` | The digest covers the whole record until format 4 |
| One store's wrong `erasure.retention` deleted for all whenever it led | `RetentionTest`, `SettingsPolicyTest`. In a sandbox, a payment expired once both stores had the value | The witnesses publish a retention only while every store in service reports it, and a leader needs that to equal its own |
| A card was saved without a network transaction id, so no renewal cited one. Erasure has no part in it: the sale was approved from the acquirer's list, whose lines lack the id | `bin/simulate 119 1 customers` failed before the fix, and passes with it | A sale that saves a card, and was sent as an authorization, waits for its inquiry or is voided |

The last fix can fail a sale that the list would have approved. That was preferred, because the merchant sees the failure and can retry, whereas a saved card never gets another id.
A single-message sale is still approved from the list, since it would otherwise settle if its void were refused.

## What held

| Promise | Basis |
| --- | --- |
| No capture, refund or inquiry needs a card | Read: only a reversal decrypts one |
| A pending payment, an uncaptured authorization and a queued void keep their card | Read: the hold and the horizon are one command, and a cancellation or a partial capture queues its void in the step that ends the authorization |
| Saved cards survive the schedule, and a detachment that does not commit | Read: the customer's shard has its own copy |
| Cards that release 0.3.0 stored stay usable | Read: they are not tokens, and a payment's own card was never reusable |
| One node's clock erases nothing early | Read: a leader needs the cluster's reference time, and takes the earlier of that and its system clock |
| Journals keep what a site or a replica needs | Read: a pass removes only the margin beyond `getTrimIndex`. An archiver that is over a day behind takes a new snapshot |
| Replicas do not diverge | Read: no erasure command reads a segment when it is applied |
| The simulator's relaxed comparison of replays | It still compares the outcome, amount and reference. It no longer notices a ciphertext that is missing too early, even in schedules without erasure |

`bin/simulate 0 300 customers` passed with the fixes.

No test checks that a queued void keeps its card, so the review added a temporary assertion to `VoidSender`. It held in the 20 schedules of `bin/simulate 0 30 erasure`
that erase, and failed in 6 of them once the hold for voids was removed. The other ten are stale-standby schedules, which get neither the erasure settings nor cards.
So a third of any `erasure` campaign tests no erasure.

## Not fixed

- If the clocks of most nodes move forward together and stay there, cards, tokens and, with a retention, payments expire early by that much.
- A duplicate that an acquirer first reveals after the card's lifetime is voided without the card number.
- `card_lifetime` and `token_lifetime` still follow the leader. Their minimums bound the harm.
- A sale that saves a card has no network transaction id if it is a single message that the list approves, or if the inquiry's response lacks one.

## Not tried

A restore after a redaction or an expiry, S3 listings, erasure under load, and a leader with the only retention on real processes.
