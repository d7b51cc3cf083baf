# Webhook delivery

The requirement is at-least-once delivery across a takeover, where a dead endpoint delays nobody and
payments lose under 5% of their throughput. The options below were compared by reasoning; only the last
was built.

| Option | Why not |
| --- | --- |
| An outbox row for each event, written with the decision | Two more writes for each payment on four replicas, and every payment shard would need the endpoints |
| One cursor for each shard, advanced when everything before it is acknowledged | One dead endpoint stops it for three days |
| One cursor for each endpoint and shard | An event that always fails blocks its endpoint, and 40,000 endpoints mean polling 40,000 cursors a shard |
| One cursor for each shard, committed each second together with whatever is still unacknowledged | Chosen |

A pending delivery lists up to 256 events of one endpoint, and its records are read only if the endpoint
has capacity. With one row for each event, a dead endpoint of a merchant at 3,000 payments a second would
collect 780 million rows in three days, each rewritten hourly.

A cached copy of the endpoints that is 200 ms old would skip the first payment after a registration,
which is exactly what a merchant's first test does. The dispatcher therefore learns the event count
first, refreshes the endpoints with a confirmed read, and only then passes those events. While no
merchant has an endpoint it reads no event at all.

The JDK's HTTP client resolves names itself, so an address check before the call could be defeated by a
name that changes its answer. The client is Netty's, connected to the address that was checked.

## One run

A whole cluster on 8 virtual CPUs took 2,000 payments a second. The largest merchant, at 500 a second,
had a healthy endpoint, and the next 199 had endpoints that never answered. The healthy one received
each of its 31,196 events exactly once and kept pace with the payments, and no payment was refused. The
cost in throughput was not measured, so the 5% limit is unverified.

## Isolation between merchants

Each endpoint had its own queue, but all queues shared 32 MiB, first come first served, and 16
endpoints with 128 requests each reached the limit of 2,048 above which nobody got a second request.
Endpoints that answer slowly with 200 did both. The first run had only tried endpoints that never
answer, which hold one connection.

A fixed quota for each merchant fails once enough merchants are slow, and wastes the gateway when only
one is busy. An endpoint now gets more only while its usage plus its merchant's is below what is
free, so N slow merchants leave about 1/(N+1) of the capacity. Retries are also read one at a time;
before, 200 reads of up to 256 KiB could start on the strength of one check of the capacity. The two
changes were not measured apart.

One merchant sent 100 payments a second with 10 KB of metadata to 16 endpoints that answered after 3 s.
Another sent 33 a second, for 40 s. These are the delays of its 1,334 webhooks, on a 32-core machine
that other clusters shared:

| Code | Load average | Median | Maximum |
| --- | --- | --- | --- |
| 0.1.0 | 23 | 5.8 s | 79 s |
| Shared by usage | 27 | 0.22 s | 0.69 s |
| Shared by usage, directly after the start | 51 | 0.24 s | 2.8 s |

## Several events for one refund

Integrations wait for `refund.updated` or `charge.refunded`, and an operation had exactly one event.

| Option | Why not |
| --- | --- |
| An operation record and a listing for each event | Two more writes for each refund, and a new layout of every merchant's account |
| Derive them for every refund, old ones included | Events would appear behind cursors that merchants hold |
| Derive them for refunds whose decision has the payment's totals | Chosen |

The totals make the Charge in an old event stay the same after further refunds. Every refund gets
`refund.updated`, because the shard cannot know whether some response showed it as pending. A page of
events can now end inside an operation, and each event is retried by itself.

A capture can stay pending for hours, so its failure needs an event too. `amount_capturable_updated`
would be true, but the usual handler of that event captures, and would loop. It is `payment_failed`.
