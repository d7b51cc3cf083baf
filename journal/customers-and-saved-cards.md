# Customers and saved cards

[The manual](../docs/architecture.md#customer-rules) has the rules C1 to C3. All tests were model-run. The options below were compared by reasoning; only the chosen ones were built.

## The problem

A customer, its card and a payment are in up to three shards, because each is placed by its own idempotency key. No transaction spans shards.
A detached card must never pay, an approved first payment must always save its card, and neither may add a round trip to a payment.

## Where a card's state lives

| Option | Result |
| --- | --- |
| The card's shard decides ownership and detachment, and the customer's shard has an index | Rejected. Deleting a customer then changes many shards, or each payment reads two |
| All payments of a customer in its shard | Rejected. It is atomic, but costs a key claim for each renewal, and a two-step PaymentIntent can get its customer after it has been placed |
| **A write-once binding in the card's shard, and everything that changes in the customer's** | Chosen. A renewal is one table lookup, and a deletion is one command |

The customer's shard keeps the latest change in its general table, so a renewal reads no record that may have gone cold.

## Reading without a round trip

A confirmed read before the intent would add 30 ms. The gateway reads without a round, and asks for a confirmation of the leader's term while the intent commits.
One loop sends at most one such request for a shard in 10 ms. After a change of leaders it reads again, so a failover alone fails no payment.

With that confirmation removed, 400 random schedules still passed: a gateway learns of a new leader too quickly. `DeposedCardLeaderTest` therefore covers it directly.

## Saving a card after an approval

| Option | Result |
| --- | --- |
| The gateway attaches the card before it answers | Rejected. It adds a commit to the answer, and loses the card if the gateway dies or an inquiry decides the payment |
| An outbox in the payment's shard | Rejected. It needs a relay between shards, and the merchant's next request can overtake it |
| **A pending save, committed beside the intent, that every reader completes** | Chosen. It costs two small commits for each saved card. After a gateway's death, the event waits for a reader |

The pending save starts 10 ms after the submission, or at the grant, so that a prompt replay writes nothing.

Attaching a card runs a verification, so every saved card has a first use that renewals can cite. A verification moves no money, and so needs no intent.

## Evidence

| Check | Result |
| --- | --- |
| 400 customer schedules, with 408 takeovers | No violation |
| Two planted bugs: readers ignore pending saves; a deletion keeps the cards | Each failed all of 12 seeds |
| Medusa 2.21.2's provider and Vendure 3.5.6's service, in 20 loops across `kill a` | 40 and 302 whole flows, none failed |
| `lantern load --saved-card-share 0.8` at 200/s in the same run, then `lantern verify` | 7,149 renewals and 781 attempts at misuse, no violation |
| CPU time and latency against a one-step payment; a million renewals | **Not measured.** The shared machine had 31% of its time stolen |

The commands for the last row are `lantern bench throughput --saved-card-share 1 --saved-cards 100000 --detached-share 0` and
`lantern bench incident heavy-merchant --heavy-saved-cards 20000 --heavy-rate 50000`.

## Wrong guesses

- The first simulator runs reported charges without an approval. The retry of a pending payment whose card has since been detached is answered from its key, which the harness did not observe.
- A verification held its key's admission credit for the issuer's whole time, which would have made that shard look slow.
