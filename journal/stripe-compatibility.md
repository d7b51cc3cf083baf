# Compatibility with existing Stripe integrations

## Problem

A model-run review of ten integrations found that none completed a checkout. Some need two-step PaymentIntents or Customers. This entry is about the rest:
fields, paths and events that were missing, and two wrong answers.

The constraint throughout was that a replay has the first response's bytes, also when release 0.3.0 wrote that response.

## Canceling a declined payment

Medusa cancels the declined PaymentIntent while it creates the next one. After the 400 it reported an error although the new payment had succeeded, and charged three times for one order.

Answering 200 from the gateway without a write was rejected: the next read would say `requires_payment_method`, and no event would follow. It is an ordinary
cancellation that settlement never sees, since a void of transaction 0 would stay in the queue. A pending payment still cannot be canceled.

## The wait for a pending payment

The 202 came after 60.1 s, and Active Merchant and Kill Bill time out at 60 s. The wait is now 50 s, measured as 50.25 to 50.29 s for 8 payments. 55 s would leave less than
an edge's queue can take before the request counts as arrived. A hold of 30 s followed by a slow attempt could also pass 60 s, so an edge now ends such a call at 55 s.
The price is a 202 for each payment that is decided between 50 and 60 s, which was not measured.

## Fields that depend on the version

| Option | Verdict |
| --- | --- |
| `charges` and `error.charge` for everyone | Changes every earlier replay, and adds a Charge to each response |
| Follow each request's `Stripe-Version` | A replay changes after an upgrade of Lantern or of the SDK |
| **Store one flag with the operation** | Chosen. 2 bytes, only for old versions. Reads follow their own header |

For the same reason `statement_descriptor` is absent, not null, unless it was given.

## Expansions and a capture's metadata

Both need the capture's record when the payment or a refund is rendered.

| Option | Verdict |
| --- | --- |
| A second request from the gateway | One for each item of a list, and none is possible while a webhook is rendered |
| Copy the metadata into `PaymentState` | Up to 25 KB, again in the decision of each of 100 refunds |
| **The shard adds the capture to the view** | Chosen. One more read for a captured authorization, none for a sale, and no stored byte |

An expanded balance transaction has a `status` that settlement changes, so the answer to a POST always says `pending`. Only an approved refund
records its Charge's totals, so no other refund expands `charge` in that answer.

## Statement descriptors

[An earlier decision](unsupported-parameters.md) refused them, because nothing reached the acquirer. They are now sent with the authorization. A capture's
attempts carry no details, so a capture that would change the descriptor is refused.

## Charge events

They are derived from the same record, as a refund's are. Deriving them for old operations too would put items behind cursors that merchants hold, so a
flag of 2 bytes in the decision selects them. An endpoint for `*` now gets two requests for a sale, as at Stripe.

`type=charge.captured` would scan all of a merchant's sales for none. Captures and expiries therefore have listings of their own. Adding them to the `Listing` enum silently added
two tails to every stored account, which `MerchantAccountsTest` caught; they are one table key each instead. `charge.succeeded` and `charge.failed` still skip the captures and the failures in their listings.

`payment_intent.created` and `.processing` are not sent. An event is a final operation, and they would need a listing of intents.

## Requests without a key

An edge repeats a request after a lost gateway, so the generated key is the edge's call id. The obvious check, a 400 before anything else, would be wrong:
one attempt can be charged by a gateway that knows the option, and the next refused by one that does not yet. The refusal therefore looks up and fences the key first.

Stripe's behavior, no key required, is not the default, because a merchant that repeats after a timeout charges twice. A refund of the remainder is exempt.

## Cost

The gateway's part of one inline-card sale, from the bytes of the body to those of the response, on one thread with a stub for the shard and the acquirer.
Each figure is the best of 12 rounds of 60,000, in alternating runs on a 32-core machine with a load average near 50.

| | CPU, µs | Allocated bytes |
| --- | --- | --- |
| Before | 5.0, 8.2, 7.0 | 6,545, 6,513, 6,577 |
| After | 7.8, 8.4, 5.4 | 6,609, 6,609, 6,521 |

The noise exceeds any difference in time, and allocation differs by under 2%. The path has no new message or round trip.

## Real clients

[The API guide](../docs/api.md#existing-integrations) has the results. RubyGems was not reachable, so Active Merchant was only read. Omnipay and Cashier were not run again.
