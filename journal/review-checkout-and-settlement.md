# Review of the checkout and settlement changes after 0.3.0

A model-run tester who wrote none of these changes read them, and then tried them on small sandbox clusters (2 shards, one gateway a site).
The machine was heavily loaded, so the runs show answers and no timings. They found no wrong amount, second charge, lost operation or access to another merchant's object.

## Finds

| Find | State |
| --- | --- |
| A capture with the alias `amount` that exceeded the authorization got an error whose `param` was `amount_to_capture` | Fixed. `CompatibilityTest` failed before the fix |
| The two HTTP/1.1 parsers disagreed on the end of a GET with `Sec-WebSocket-Key1` and `Sec-WebSocket-Key2`: Netty takes 8 more bytes as its body | Fixed: such a request goes to Netty's decoder |
| The audit's instructions upgraded from 0.1.0, but its list of new event types now suits only 0.3.0 | The instructions name 0.3.0. The audit was not run |
| A capture with an empty metadata value keeps that key; Stripe removes it | Open. From reading; it follows the API's rule that an empty value is an absent one |

## Runs on real processes

| Subject | What was tried | Result |
| --- | --- | --- |
| HTTP/1.1 | 205 split, pipelined, oversized and malformed inputs at an edge of 0.3.0, and at the same edge after the upgrade | 204 had identical bytes, apart from the request id, site and epoch, and the same open or closed connection. The other is the find above |
| Stored cards | A card of 0.3.0 was copied and then retired. Truncated, spliced, padded and upper-case ids, a payment's reference, and another merchant's key | Only the whole id pays. Setting the other merchant option does not clear the retirement |
| Replays after the upgrade | 8 requests of 0.3.0, some with an old `Stripe-Version`, before and after the retirement | Identical bytes. The old events kept their ids and types |
| Cancellation after a decline | 12 races with a second cancellation, a capture and a refund; a decline of 0.3.0; 122 cancellations across a kill of the active site | One cancellation wins. No reversal or settlement of a decline, no exception, and every decline replays unchanged |
| Requests without a key | 122 sales and 122 partial refunds through an edge, across that kill | 120 sales and 122 refunds settled once each. 2 sales got 402 and did not settle. Each generated key replays |
| Expansions, Charge refund paths, captures | 5 currencies; empty, zero, nested, JSON and query amounts; 8 concurrent refunds of the remainder; another merchant's key | Amounts agree in every object, and one refund wins. Replays are identical after the takeover and the close |
| Late responses | 200 sales answered after 2.5 to 9 s | 143 settled once, and 50 were declined with their network code and advice. 7 failed, were voided and did not settle |
| Forwarded calls | The active site lost `c`, `e` and `f`, with 180 sales in doubt and 40 cancellations over all acquirers. The standby's gateway was paused for about 3 s meanwhile | Every sale was decided, and all six batches closed during the cut. No authorization was sent twice, each hold was reversed once, and the epoch did not move |
| Metrics token | 8 routes on every node, and a scrape during the takeover | It permits only `GET /metrics`. That scrape succeeded at once |

The API runs with the kill were made twice, and the table has the second. The first showed the wrong `param`, and its script compared refunds with the wrong kind of record. The others were made once.

Six of the 7 voided late sales got a second reversal, at most 0.6 s after the first. The likely causes are the void of the failed sale and the void of its late approval. No money moved twice. Whether 0.3.0 does the same was not checked.

**Not shown on real processes:** that no forwarded call is written after its requester's lease ends, because the acquirers' records do not name the sender.
By reading, a forwarder writes for at most 1 s after a status that preceded the lease check, and never an authorization, capture or refund.
Also not tried: mixed releases, restores, a host's own cutoff during the cut, and decline codes other than 05 and 41.

## Changed tests and checkers

These verdicts are from reading the differences.

| Test or checker | Verdict |
| --- | --- |
| `FaultIntervals` with `throttle` | As strict for every history without a throttle. With one, it is as lenient as with `pause`: a throttle of any node excuses any delay of a request sent before the fencing deadline. A later request is never excused. It had no test; `VerifierTest` now has two |
| `VoidPriorityTest` | As strict. The old case keeps its load and assertions, and rejects the list so that it still needs the voids. The new case covers the working list |
| The simulator's lease check for forwarded calls | Weaker by exactly the amendment of E1. The requester's lease is checked at each request, which permits one write of that call by that gateway within 1 s. Operations that move money keep the old check. The order of epochs is checked at the request, no longer at the write |
| The timer of `site_link` | It weakens no check of 0.3.0, and the cut still spans the cutoff. But it shortened a fault after seed 7100707 had failed, and **that failure is unexplained**: after a rollback of all its disks, the active site had no leader of a shard for 100 s while the standby's stores held the log |
| `WeightedRouterTest` | The three removed tests specified the removed circuit breaker. `DegradedAcquirerTest` checks outcomes under more faults, but only from 5 s after a fault begins. No test now bounds the first 5 s, where the old ones required avoidance after 8 timeouts |
| The audit's `MIN_DECISION_WAIT_MS` | It follows the product's wait from 60 to 50 s, with the same 1 s of margin |
| The audit's event types and suspensions | Stricter: four more types are required, and the two types of 0.3.0 are no longer excused before an upgrade. Deciding suspended captures is an operator's step, not a check |
| `StrayAuthorizationIT` | The same pattern must appear. The 5 s allow for the 2 s poll, which the monitoring page states |
| `PendingCaptureAtGapTest`, `DeploymentIT` | Stricter: an expected failure must pass, and every role's heap is checked |
| `LifecycleApiIT`, `WebhookIT`, `StoredDataIT`, `PaymentApiIT`, `alerts-test.yml` | As strict. Counts and sets are still exact, and the refused suffix is still an invalid one |
| `WebhookClientTest` | One URL with credentials is now accepted by design, and 8 refusals were added |
| `RequestDispatcherTest`, `PaymentLifecycleTest`, `WebhookDeliveryTest`, `EndpointQueuesTest`, `EventQueue` | Fixtures and signatures only. `EventQueue` keeps the order of events |
