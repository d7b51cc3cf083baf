# Ids of stored cards

## Problem

A stored card's id was `pm_` and its reference, `sequence * 4096 + shard`. Shops take that id from the shopper's browser and pay with it. In a
model-run review, 3 of 3 ids that were derived from the shopper's own charged another shopper's card, one of them through Medusa's storefront API.

## New ids

| Option | For | Against |
| --- | --- | --- |
| Encrypt the reference | No stored byte | Another key that can never be rotated, and every writer needs it. A wrong id is recognized only by its padding |
| Append an HMAC of the reference | No stored byte, and old cards have one too | The same key. Its leak exposes every card |
| A random id, and an index | Hides the shard's count | A second write, possibly in another shard |
| **Append 128 random bits that the record holds** | The reference still locates the record. No key | 27 bytes in the card's record, and in each payment with it |

The secret is in base 36. In hexadecimal, about 3% of ids would have a run of 12 digits (estimated), which error messages here, and merchants' log filters,
mask as a card number. It is compared in constant time, and a wrong one gets the same `resource_missing` as an unknown id.

The first design had a leak, found by reading before it was built. `GET /v1/payment_methods/pm_R` also accepted a payment's reference R, and answered with the
stored card that the payment had used, so with its secret. A read now requires the id that the response would have.

These ids stay predictable, because none can move money without the merchant's server choosing to:

- A card from `payment_method_data` cannot pay again. A secret would cost every one-step payment 27 bytes and a call to the random generator.
  Its id does return the last four digits and the billing details to the merchant's API key.
- PaymentIntents, Charges and refunds. A future `client_secret` needs its own 128 bits.

Until format 4 new cards still get short ids, because a gateway of release 0.3.0 would refuse a long id and accept its prefix.

## Existing cards

| Option | Verdict |
| --- | --- |
| Refuse short ids at the upgrade | Every saved card stops paying |
| Return the long id for a short one in `GET` | A shop that shows a card by the shopper's id hands out the secret |
| Retire each short id when it is replaced | Cards that the merchant has forgotten, such as those of guests, stay chargeable. Each payment with a short id also needs a confirmed read |
| **Copy each card, then refuse all short ids of the merchant** | Chosen |

The copy is `POST /v1/payment_methods` with `payment_method`, which Stripe has for Connect, so typed SDKs can send it. The refusal is a merchant option that
an operator sets, and can unset if a card was missed. **Until then the merchant's old cards remain guessable.** A refused id is checked like an expired card,
so the retry of an earlier payment is still replayed. `StoredDataIT` runs both steps on the data of every release.

The original's ciphertext stays in the ledger beside the copy. Erasure must remove both.
