# Publishable keys, the card field and the CVC

Nothing here was timed. The alternatives were compared on paper.

## Keys

| Question | Chosen | Rejected |
| --- | --- | --- |
| Where a publishable key is stored | Nowhere: it is derived from an API key's hash, so every existing merchant has one. The price is that it changes with that key | A stored key needs a command, a migration and its own rotation |
| Where a restricted key's permissions are | In its text, which the stored hash covers. The price is that `merchant show` cannot list them | A field of the key's record |
| What a browser may do | A router of its own, with a list of parameters for each route, and a list of visible fields | A flag that each endpoint tests, which a new endpoint would forget |
| A browser's idempotency key | Its hash | The key itself would let anyone use up `order-1001` |

## Card testing

Gateways do not know a shopper's address. A fixed rate for each merchant is either too low for a sale or useless against a tester.
So declines spend credit and approvals earn it. In a unit test, a tester with one approval in 20 gets 400 to 700 attempts an hour from one loop, and a sale with
one decline in two is never refused. The price is that an attack also refuses the shop's other shoppers. The limit of 10 attempts for a `client_secret` is in the
PaymentIntent's revisions, so it holds across gateways and takeovers.

## The CVC of a stored card

| Option | Result |
| --- | --- |
| Encrypted within the card's id | Stateless, but merchants would write it to their disks |
| In the gateways' memory | The payment reaches another loop, so every loop of both sites would need a copy |
| **In the stores' memory, encrypted, outside the journal** | Built. Every gateway already reaches the shard, and its leader copies the value to the other stores |

## The field

The gateways serve its four files through the edges, so the edges hold those requests in a takeover like any other, and needed no change.
The frame has the API's origin, so it needs no CORS. An edge's own 503 has no CORS header, and another origin's page sees it as a network error.
