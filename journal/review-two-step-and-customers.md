# Review of two-step PaymentIntents, customers and browser keys

A model that wrote none of this code read it against its promises, and then ran single tests. It ran no simulator campaign, upgrade or restore.
It found no double charge, no lost data, and no payment with another customer's or a detached card.

## What broke

Each row has a test that failed before its fix. They are in `CheckoutLimitsTest`, unless another is named.

| Fault | Before | Fix |
| --- | --- | --- |
| Concurrent confirmations passed a SetupIntent's limit of 10 cards | 40 requests with one `client_secret` sent 355 verifications | A browser's attempt is counted in a commit before the issuer is called. That costs one commit and one read |
| A confirmation that lost a conflict verified its card again | 5 requests sent 15 verifications. A repeated one would lack a tokenized card's CVC | A request keeps its issuer's answer |
| A publishable key stored 1,000 cards a second on each loop, of any size | 26 MB in 2 s on one loop | A budget of 10 MiB, and then 50 KiB a second |
| One merchant's cards evicted every other merchant's CVCs | `CvcVaultTest` | A full vault evicts from the heaviest of the merchants that are storing cards |
| A browser replaced or removed the shipping address that the merchant had set | Accepted | 400, as at Stripe |
| Under a used key, another removal or a `DELETE` got the first update's 200, and did nothing | A customer was not deleted | The fingerprint of an update or confirmation includes the method and the empty parameters |
| A leader that had yet to learn of format 4 rejected a confirmation for good | `RevisionTest` | The confirmation waits |
| A decline of release 0.1.0 could be confirmed, although its currency's units have changed since | Accepted | 400, until an update sets the amount |

Two cases of `PaymentApiIT` were red, because they expected `confirm=false` and `/v1/customers` to be unknown. They now expect the error for a new card without
a confirmation, and 404 for `/v1/subscriptions`.

## What held

| Promise | Evidence |
| --- | --- |
| One charge, and a new attempt only after a final failure | Read: admission uses the applied state, and the revision's slot is held until it is applied. Updates and cancellations take the same slot |
| The lock on that slot is tested | Without it, `RevisionTest` fails on a second index entry for one hash. That exception precedes the second send, which probably explains why the simulator reported no second charge |
| No charge after a final error for the same key (P9) | Read: the fence is in the key's shard until a claim exists, and then in the PaymentIntent's. A fenced claim prevents the send |
| After a restore | Read: an unpaid PaymentIntent from before a gap takes no attempt. An adoption waits for every segment, so its search for revisions cannot meet a missing one |
| A card's merchant and customer, and its detachment | Read for payments, SetupIntents, `attach`, copies and a new customer's card. `LifecycleApiIT` passed all 37 cases before the fixes |
| A publishable key's routes, parameters and visible fields | Read. An unlisted parameter is refused even if it is empty |
| No CVC in a journal or fingerprint | Read. No disk or log was searched. The case for a tokenized CVC passed |
| Text in the card field | Read: the frame shows only its own constant messages, through `textContent`. A shopper's address is made printable and cut to length for ISO 8583 |
| Format 4 | Read: restricted keys, revisions, customers and the CVC messages all wait for it. Release 0.3.0 would give a restricted key every permission, so that gate matters |
| Requests of 0.3.0 | Read for `POST /v1/payment_intents`: no accepted parameter is refused now |

## Changed tests and checkers

| Change | Verdict |
| --- | --- |
| `ReusedKeyTest`, `StripeSdkIT`, `TestCluster` and `PaymentApiIT` | As strict as before |
| "Sent once" and "a key is charged once" identify a stored-credential payment by card and amount | As strict for all other payments, and the check by reference still covers every one |
| Verifications are exempt from "sent once" and "intent at the standby" | Right, since they move no money. The exemption rests on the call's own flag, and nothing counted verifications, which hid the first two faults |
| `LifecycleChecker` passes `MISUSE_CARD` | `SavedCardChecker` judges each one |
| `MerchantClient` skips the OpenAPI check for publishable keys | No earlier request is affected. Nothing checks the schema of a redacted response |

## Not fixed

[Known issues](../docs/known-issues.md#checkouts-and-saved-cards) has the rest. Those that this review added come from reading, and have no test.
