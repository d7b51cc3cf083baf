# Review of the edge's sessions, the batching and the webhook lookups

A model-run review of three redesigns after 0.3.0, by a reviewer that wrote none of them. It read the code, and ran tests in simulated time.
It started no real process. It found one defect, and no wrong answer, unanswered request, lost webhook or halt.

## Fixed: an edge of 0.3.0 counted as ready and without lag

Its probes carry no status, and the gateway recorded the default one. So in a rolling upgrade, a new edge that lagged failed `GET /ready` and closed its
connections, even if the old edge was as slow or was stopping. With both edges stalling for 200 ms in 400, a new loop closed its connections 8 times in 10 s.
The gateway now ignores a missing status. `SlowEdgeTest.keepsItsMerchantsIfTheOtherEdgeReportsNoStatus` failed before the fix.

## What was run

These tests were temporary. The edge's use the real dispatcher and `EdgeService` before scripted gateways, which have no limit of capacity and no idempotency.
An old node is a new one whose messages lack the new fields.

| Suspicion | Test | Result |
| --- | --- | --- |
| A resumed session loses, repeats or misdirects a response | 40 seeds of pauses and one-way cuts of up to 12 s, 2% message loss and takeovers; no process is killed | Each of 160,000 requests got exactly one response: 158,865 their own 200, the others 503. The slowest took 18 s. No call stayed open, and the last requests, 14 s after the last fault began, took 530 ms |
| A confirmation never arrives | Both serving gateways stall for 1,100 ms and then run for 100 ms, or for 20 ms; the round trip is 30 ms | With 100 ms, all 200 requests succeed. With 20 ms, none does, because each stall asks for a new confirmation. Not compared with 0.3.0. A real gateway would lose its lease |
| A gateway of 0.3.0 attracts load | It reports no requests of other sessions | It gets 74% of the requests. Open; it lasts only while the site's gateways differ |
| A skip of the change log overtakes a webhook lookup | 6 seeds with 15 to 20 skips each, responses delayed by up to 2.5 s, and 10% timeouts at the endpoints | All 30,000 events arrived at their own endpoints. Without the check of `lastSkippedNumber`, 4 seeds lost 40 to 58 events each |

No committed test was written for that last check. Two shorter tests passed without it too, and were dropped. The one that failed delayed only
the responses of lookups and changes, and registered 900 merchants a round. Thirty of them had a sale just before, and more just after.

## Only read

- **Pings, periodic timers, paced polling and round timers.** No defect was found. The pings' format is unchanged, and the peer transport has no read timeout that rarer pings
  could reach. A peer's reachability feeds only reconnection, a log line and a metric. The simulator runs none of the first three, so it is no evidence for them.
- **A dead gateway beside a saturated one.** Its requests are repeated only if another session has room and a delay below 250 ms. Otherwise they wait for 5 s, where 0.3.0 waited for 0.6 s.
  The loss of a gateway at peak makes that likely, and should be measured.
- **Releases in a takeover.** Only loops within 50 ms of the fastest release held requests. Cold loops with uneven delays may drain the backlog more slowly than in 0.3.0.
- **An edge that merchants cannot reach** still looks ready and prompt to the other one. If that one lags under the whole load, it closes its connections every second, and the handshakes add to its lag.
- **Acquirer caps** are shared equally by a site's loops. While one of two gateways is an outlier, the other has all the payments and half of the cap.
- **Webhook queues.** A cancellation that crosses a response closes the request once. A rewritten record with an unchanged key survives, because removals apply before additions.
  The endpoint cache has no size limit: it grows with the merchants that have events, until the next skip.

## Changed tests

Each was compared with its version in 0.3.0, by reading.

| Test | Change | Verdict |
| --- | --- | --- |
| `EdgeDispatcherTest`, the frozen gateway | Waits 7 s in place of 1 s | As strict about ignored requests, for longer. Weaker about the gateway's return, which the design delays to 6 s |
| `EdgeDispatcherTest`, pending responses | Two more arguments | As strict |
| `RoundTimerTest` | New threshold and period; a bound of 5 ms in place of 3; no "very busy" case | As strict for the new design. Each bound is still one period, rounded up. The deleted case's 11 to 12 rounds are now asserted for a busy shard, at two round trips |
| `DeploymentIT` | Five roles and one more flag, with a smaller heap | Stricter |
| `WebhookClientTest` | A URL with credentials is accepted | An intended change. Eight refusals are new, and a test checks the header |
| `WebhookDeliveryTest`, `EndpointQueuesTest` | Signatures | As strict |
| `WebhookIT` | Expects the Charge events too | Stricter |
| `ConsoleIT` | One approval of a deferred refund in place of two; `1,999 JPY` | Stricter. It now also rejects a second approval |
| `ConsoleFaultIT`, `TimelineEntriesTest` | New cases, and a renamed method | The old assertions are unchanged |
| `ConsoleBrowser` | Opens `/console/` when there is no query | As strict. Two calls with a query still open `/console` |
