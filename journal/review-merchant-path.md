# Review of the merchant path

A model-run review, by a reviewer that wrote none of the code, of what changed since 7dee7a3 in the edge,
the merchant HTTP server and the merchant API. The method was reading, then a failing test for each
finding, then the fix. No load was measured.

## Findings, worst first

| | Finding | Fix | Test |
| --- | --- | --- | --- |
| 1 | After a lost attempt the edge passed on 401, which the API documents as "the key is unused", and 429. The lost attempt may have charged the card, and a key can be revoked in between | Both are repeated for 4 s, and then become 503 | `passesOnNoClientErrorThatIgnoresTheKeyAfterALostAttempt` |
| 2 | A few HTTP/2 connections without an API key could fill an edge's request budget during a takeover, and every merchant then got 503. A merchant could do the same at any time with `Prefer: wait=70` on a pending refund | `CallBudget`: at the limit, a request displaces the newest one of the heaviest connection | `oneConnectionCannotTakeTheBudgetFromOthersDuringATakeover`, `waitingCallsOfOneConnectionYield…` |
| 3 | At the buffer limit the connections that hold the most were closed. A busy HTTP/2 connection holds more than an idle one, so idle connections without a key closed the largest merchants first, with payments in flight | Requests in progress count in a connection's favor, up to 1 MiB | `closesIdleHttp2ConnectionsBeforeOneWithRequestsInProgress` |
| 4 | Responses to an edge had no flow control. Forty list pages of 512 KiB exceed the transport's 16 MiB, and one dropped message makes the edge repeat every request of the session, the pages included | With 8 MiB unread, a large response becomes a 503 that the edge repeats with backoff | `largeResponsesDoNotOverflowTheLinkThatPaymentsShare` |
| 5 | A watch outlives its call by up to 30 s, so a gateway's watches were bounded only by the request rate | 16,384 a loop, and polling beyond that | `boundsTheWatchesThatOutliveTheirCalls` |
| 6 | An edge's own errors lacked `Lantern-Site`, `Lantern-Epoch` and `Request-Id`, which every response had in 0.1.0. Found by reading; the test came with the fix | They name the latest view that the edge knows | `itsOwnRefusalsHaveTheHeadersOfEveryResponse` |
| 7 | A standby whose monotonic clock was negative accumulated a negative release credit, and released no held request after its takeover. The simulator found it in 32 of its first 200 schedules. Linux's clock is positive, so it was latent | The start time is initialized | `releasesHeldRequestsWhateverTheOriginOfTheGatewaysClock` |

For finding 2, two other designs were considered and not built. Shares by API key need the edge to know
which keys are valid: random keys each look like a light merchant, and a cache of verified keys treats
a merchant that is rarely seen as an attacker. A threshold without displacement leaves the budget divided
by the number of heavy connections free, a few dozen requests. Connections are already bounded, to fewer
than the budget has requests, so a share by connection always has room for an HTTP/1.1 request.

## Known and left

- Held requests are released oldest first, so a flood that arrives during a takeover delays the
  merchants behind it by up to the budget divided by the release rate. It no longer causes errors.
- A client without a key can still use up the connection limit or the bandwidth. That needs limits by
  address in front of the edge.
- A replayed `DELETE` of a webhook endpoint can get 404 although its lost attempt succeeded, and a replayed
  creation of one has `Idempotent-Replayed`. No money depends on either.
- If a takeover needs more than 5 s while the standby still names the dead site, every edge concludes that
  it is the one cut off, and answers 503 before the hold timeout of 30 s.

## Read without a finding

The transport's restriction of edges to one protobuf package, the witnesses' majority of edges, the call
tag, `DecisionWatchers`, the handshake handover, and the limits of the HTTP/2 layer. In the API: currency
units and limits, stored payments of 0.1.0, refused parameters, pending captures, the payment in a second
capture's error, the webhook version, Charges, refund events, event pages, the gateway's side of list
cursors, and webhook isolation. Deferred refunds were checked only at the API; the shards' side of them
and of cursors was not read.

## The edge in the simulator

`EdgeSchedule` runs the real `EdgeDispatcher`, `EdgeService`, `RequestDispatcher`, admission and
`MerchantApi`. A thin adapter to the payment client would have been cheaper, but the call tag and the
generated key live in the API, and they are what makes a replay invisible.

Seeds 0 to 2,699 pass after finding 7: 2,636 takeovers and 280,682 operations. Two bugs planted by hand
show that the checks can fail. A new call id for each attempt failed 46 of 60 schedules, and an error
in place of a replay failed 21.

## Are the changed tests as strict as before?

| Test | Verdict |
| --- | --- |
| `PaymentApiIT`, `LifecycleApiIT`, `StripeSdkIT` | Yes. Each changed expectation follows a changed requirement, and the values that are no longer accepted are tested as refusals |
| `ResponseChecker` | Yes. A 202 must now say `pending` |
| `SteadyHealthConditionTest`, `ShardArchiveTest`, `HandshakeQueueTest`, `ConfigurationFileTest` | Yes. The last matches a prefix that no longer includes the offending value for one row; other rows cover it |
| `WebhookIT` | Stricter on events, but nothing tested an explicit `api_version` any more. Restored |
| `audit/payment-checks.js` | A read may say `pending` while a capture is open, which is right, but it could do so for a declined payment too. Narrowed |
| `ConsoleIT` | Had lost the absence of errors, the backlog panel, the intent step, the merchant in a search by id, and the next batch's number. Restored. The standby's warning is now the takeover obstacle |
| `Http2ServerTest` | The buffer case went with its code. The GOAWAY case had lost its second half, no new stream after the last GOAWAY. Restored in `Http2LimitsTest` |
| `MerchantListenerTest` | Every raw client had begun to offer ALPN, so nothing tested one without it. Restored |

## Second review: connection resets, and five late commits

Also model-run, by a reviewer that wrote none of the code. Each finding has a test that failed before its fix.

### Where resets come from

[Overloaded runs](pooled-load.md#at-peak-on-one-machine) had up to 813 resets. The pooled generator counts one when a connection
with a request closes, fails or carries a malformed response after the client's side of the handshake. In TLS 1.3 that side ends
first, so a server's handshake timeout can count as a reset. Its HTTP/2 client also counts a stream that closes without a response.

| An edge closes an HTTP/1.1 connection | Can it hit a well-behaved client? |
| --- | --- |
| At the connection or address limit, or after 60 s in the handshake queue | Yes, as a failed connect. Left |
| At the handshake timeout | Yes. A slow client is late several times in one handshake, and the edge's own stall counted too. It was 10 s, and is now 30 s, counted in ticks |
| At the idle timeout, at the receive timeout (408), when stopping or when cut off | Yes. A stalled loop ran these before it read input that had arrived in time. It now reads the socket first |
| At the idle timeout, before the client sends or notices the close | Yes. Near the connection limit that timeout is 10 s. Left: the alternative is to refuse new connections |
| At the buffer limit, at the send timeout, or after a protocol error or a refusal | Only one that is among the largest holders, or does not read for 30 s |
| While moving it between loops | No such path was found |

`StalledLoopTest` has the tests. The buffer and connection limits are unchanged, but a silent client now keeps its connection for 30 s.

To reproduce the resets, `ulimit -n 3000` limited two edges to 4,800 connections, on 6 cores of a shared machine. Temporary logging at both ends
matched each reset to its close by address and port. To make the generator lag, its processes were stopped for 3 s in every 3.4 s, for 24 s. Each row is a single run.

```sh
lantern bench takeover --fault kill --rate 600 --storm-rate 600 --merchants 4000 --processes 2 --light-jvm true \
  --stores-per-site 1 --gateways-per-site 1 --log-replicas 1 --shards 4 --gateway-workers 2 --direct-links true \
  --edges 2 --acquirer-lag-scale 0.05 --warm-up 25 --duration 30 --storm-start 2 --storm-duration 25 \
  --drain-timeout 8 --check responses
```

| Code | Generator's lag, p99 | Resets: handshake timeout | Idle timeout, used connection | Idle timeout, new connection | Failed connects |
| --- | --- | --- | --- | --- | --- |
| Before | 87 ms | 0 | 1 | 0 | 0 |
| Before | 3.3 s | 528 | 4 | 0 | 1,199 |
| After | 3.3 s | 0 | 33 | 15 | 404 |

No reset had another cause. All 48 requests of the last row were sent after the close. The guess from reading, that the idle timeout would dominate, was wrong here.
It may still hold for the three original runs that had resets and no failed connect. Those were not repeated.

### The commits

| Commit | Finding | Fix |
| --- | --- | --- |
| 5ddcaba | It reopened finding 2. One connection that invents a key for each request has no heavy merchant, so a real merchant's queued requests yielded to it, with 429, during a takeover | A connection that holds more than the merchant yields first |
| b293fbb | A gateway took its own pause, or probe responses that needed over 1 s, for the other site's silence, and answered 503 to payments that were being approved | Silence is counted in probe periods, and a late response counts |
| 591c3d2, 3bb9b7b, fb64952 | None | |

No path was found to a missing or second response, or to a 429 after an attempt: only calls that were never sent are queued. Two retentions outside the
budgets are left, since time bounds them: an ended call's queue entry for 10 s, and a refused forwarded request's encrypted copy for 30 s.

### Webhook registrations that got 503

From reading only. `SystemShard` silently drops a command while 64 are uncommitted, and [that run](gateway-cost.md) had 200 registrations open.
`ShardClient` retransmits after 0.7 and 2.1 s, and the call times out at 4 s, so three drops give a 503. A retry with the key is safe.
`SystemShardTest` then confirmed that 64 of 1,000 simultaneous commands were committed. The bound is now 4 MiB, or 1,024 small commands. The run was not repeated.
