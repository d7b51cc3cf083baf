# Two-step PaymentIntents

All runs were model-run, on a shared 32-core machine with a load average of 50 to 100 and about 20% of its time stolen.

## Problem

Medusa, Vendure and most other shops create a PaymentIntent first and confirm it later, often with several cards. Lantern had one attempt, made at creation.
Concurrent confirmations must charge once, a confirmation may add no round trip, and abandoned PaymentIntents must not grow the hot state.

## Where the state is

| Option | Result |
| --- | --- |
| An open object in memory, with an expiry | Rejected on paper. Every replica and checkpoint holds each abandoned cart until it expires, and Stripe's never expire |
| A table entry for each PaymentIntent that names its latest record | Rejected on paper. It is mutable, so it could never move into a sealed segment |
| **Immutable revisions, each with a second slot in the key index** | Built. A revision costs one record and two index entries, and nothing is open or mutable |

Each revision has the whole content, so an attempt is an ordinary sale or authorization. Resolution, settlement and events did not change.
The leader finds the latest revision by an exponential and then a binary search, which is one missed probe for a first confirmation.
It already made requests for one index slot wait for each other. Holding the revision's slot too is the whole exclusion between keys.
A gateway builds the next revision from an unconfirmed read, and reads again if the number is taken.

What still grows: the key index, and 3 to 4 bytes in each of two listings. Cancelling a declined attempt stores one table entry, as it did before.

## The confirmation's key

The key hashes to another shard than the PaymentIntent in 11 of 12 cases.

| Option | Result |
| --- | --- |
| Keys that are unique only within the PaymentIntent | Cheapest, but one key could then charge twice |
| Claim first, as a capture does | One more round trip between the sites |
| **Claim and intent at once, and the send after both** | Built. In simulated time it takes the rounds of a one-step payment |

The price: a key that another request has used leaves a failed attempt, with its event and its line in the export, before the merchant gets `idempotency_error`.
A key's shard that stalls for 4 s fails the attempt, where a one-step payment waits for 20 s.

A pending attempt makes others wait, and does not reject them. Every rejection of a confirmation is then permanent, and needs no fence (P9).

## Cost

CPU seconds of all Lantern's nodes, without compiler threads, for 14 s at 1,500/s of each kind, through the edges. The three loads alternated.

| Round | Creations | Creations and one-step payments | Creations and confirmations | Confirmation / one-step payment |
| --- | --- | --- | --- | --- |
| 1, with a load average of 100 | 40.3 | 69.8 | 59.0 | 0.63 |
| 2 | 29.4 | 43.6 | 41.2 | 0.83 |
| 3 | 31.6 | 46.8 | 45.5 | 0.91 |

These ratios are under the target of 1.3, but they do not prove it. A confirmation does strictly more work, one read and one command, so a ratio below 1 shows
the size of the error: the second load has more concurrent connections, and stores warmed up in the background. Latency was not compared on real processes, and neither was
the one-step payment before and after. Its path gained a few field tests, and its record did not change. Repeat all three on an idle machine.

## After a restore

A gap can hold an update, a cancellation or an approved attempt, and an acquirer's record names no PaymentIntent.

- Blocking only a confirmation of the same amount was the first idea. It is wrong, because the gap can have changed the amount.
- Reserving the attempts' references at creation would link them, but batches and the gap search need references in journal order.
- **Chosen:** an unpaid PaymentIntent from before a gap takes no further attempt. The operator adopts a lost approval into it with `payment_intent`.

Vendure derives its key from the order and its total, so it gets the same dead PaymentIntent again until the cart changes.
Creations and claims use references that no acquirer knows, so the 128 misses that end a search without a list come sooner.

## Events

`payment_intent.created` has a paged listing, which is stored only when it is not empty, so format 3 keeps its bytes. A one-step payment has no such event.

`payment_intent.processing` is not sent. Being in doubt is not journaled, so it needs a record of its own. That was built, for payments in doubt for 15 s, and then
removed: its commands changed the timing of `SettlementExceptionTest.refundsEachStrayOnceWhenTheHostSettlesBeforeItsVoid`. The site was then lost while 13 of 35 refunds
were still unsent, and those were paid after 70 to 80 s, where the test allows 60. Each was paid once. The test's limit depends on that timing, with or without the event.

## Evidence

- 1,000 replication, 200 settlement and 150 restore schedules with competing confirmations. One failed to regain redundancy with 64 shards, and was not diagnosed.
- Load with 70% checkouts across `kill a`, three times: every exercised check passed, with about 800 PaymentIntents that had several confirmations.
- Whole Medusa and Vendure servers ran beside that load. In the last run, 16 and 27 checkouts passed, none failed, and the balances agreed.
  In an earlier one a Medusa checkout failed, because its database held a customer id from another sandbox.
- Removing the lock on the revision's slot was planted first, and was not reported as a second charge in 100 schedules. The cause was not examined.
