# Parameters without an effect

Release 0.1.0 accepted any `payment_method_options`. A merchant that required 3-D Secure, or misspelled
a key, got 200 and no check. `off_session`, the descriptor suffix and the billing address were accepted
and never reached the acquirer.

The rule now is that a parameter is refused if a merchant could rely on an effect that it does not have.

| Parameter | Options | Decision |
| --- | --- | --- |
| `off_session` | Send a merchant-initiated indicator, or refuse | Refused. The card networks also want the id of the customer's first transaction, which Lantern does not keep. A simulated acquirer would have accepted the indicator alone, and proved nothing |
| `statement_descriptor_suffix` | Send it, or refuse | Refused. A suffix needs a merchant's prefix, and merchants have none |
| Billing address | Verify, refuse, or store and say so | Stored. Most checkouts always send it, and it is returned on the PaymentMethod. The Charge reports its checks as `unchecked`, which is where Stripe's users read them |
| `receipt_email` | Refuse, or store | Stored. No money or liability depends on it, and the guide says that no email is sent |

A stricter rule must not turn the retry of a charged payment into a 400, which invites a second
charge. Every refusal therefore first looks up the key, and replays a stored request. That is not
enough during a rolling upgrade: an old gateway may still hold the first attempt, and commit it after
the lookup. Until every node is upgraded, the new rules answer 503. Accepting such requests during
that time would have needed the old validation as well as the new.

A capture's 202 had `outcome: approved`, the authorization's. It is now `pending`, also when the
payment is retrieved, since that is how the guide tells merchants to wait. The price is that `outcome`
can go from `approved` to `pending` and back. The audit's check of reads allows that only while one of
the payment's captures is open, and the load generator requires `pending` in every 202.
