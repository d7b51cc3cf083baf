# F11: an acquirer's HTTP/2 limits failed valid payments

**Found by.** A model-run tester of a7cef10.

**How it showed.** With 100 streams, or a GOAWAY every 250 requests, up to 432 of 1,200 payments got 402.

**Cause.** A loop had one connection. A call that found it full or ending was `NOT_SENT`, which is final, and routing did not know.

**Fix.** `ConnectionPool` opens up to 16 connections, at once and from half of their streams. A call waits unsent for up to 2 s, and its send guard is evaluated at the write. Paced calls do not wait, since they would leave in a burst. Routing reserves no more payments than the connections have streams.

A request above the last stream of a GOAWAY was not processed (RFC 9113, section 8.7), so it returns to the queue, under its send guard and the same 2 s. That holds only for `NO_ERROR` and a stream without response headers. `RequestLimit` avoids the recurring case: it learns the count at which a server ends its connections.

The model-run tester of the fix found two faults in it, both fixed:

- A draining proxy taught a limit of one request, for ever. A limit is now at least 100, and is forgotten after four connections that the server did not end there.
- A burst of 800 was routed before any call was written, and about 130 failed at an acquirer that refused further connections. Hence the reservation against streams.

**Test.** `HttpConnectorTest`, `HttpLinkTest.stopsAtTheRequestCountAtWhichTheServerEndedTwoConnections`, `RequestLimitTest`.

**On real processes.** The script passes: 1,200 of 1,200 approved under each limit. The tester's two scripts pass after the corrections.

**Cost.** More connections to an acquirer with a stream limit. A burst above the open streams goes to other acquirers, or gets 503. A call, with its card, stays in memory until its response.

## Requests that cross a GOAWAY

`HttpConnectorTest.writesACallThatCrossedGoAwayOnTheNextConnection` fails without the change.
`HttpLinkTest.reportsOnlyTheCallsAboveTheLastStreamOfGoAway` expected "unknown", and now expects "unprocessed".
A proxy 60 ms away sent 28 GOAWAYs during 700 payments: all were approved, and it processed no reference twice.

A stream that the server resets is still in doubt, `REFUSED_STREAM` included. The manual promises not to repeat such a call,
and that promise was kept.

## A draining server

A model-run tester's proxy answered each new connection with GOAWAY. 12 of 400 payments failed, and two loops opened
about 4,180 connections in 20 s, because a finished handshake counted as success. Two connections in a row that end before any call now count
as a failed attempt, and the next must last 0.3 s. `routesNoPaymentToAServerWhileItEndsEachNewConnection` fails without
that. The tester's script then had 400 approvals and 109 connections.

## Streams of calls that timed out

The same tester saw, by reading, that they stay open for 60 s, and block every call where connections are limited too. They
are now reset when the pool has no other room, which gives up their late responses.
`freesTheStreamsOfTimedOutCallsAtAConnectionLimit` fails without that. It was not run on a cluster.

## Still open

An authorization now waits for a stream for 4 s, its whole send deadline; see [2.7](bug-2.7-late-intents.md). After that it fails, since a later send would break the bound on which resolution relies.
A refused stream still fails its payment. `HttpConnectorTest.writesACallAgainAfterItsStreamWasRefused` is expected to fail.

**Failed attempt.** An authorization whose stream got `REFUSED_STREAM` before any response header returned to the queue once, under its send guard, as after a GOAWAY. The test then passed.
On real processes, a proxy in front of `c` refused the first stream of each reference:

| The proxy | Refused | Answered with 200 | Approved twice |
| --- | --- | --- | --- |
| Did not forward the refused request | 17 | 17 | 0 |
| Forwarded it first, against RFC 9113 | 20 | 20 | 20 |

Both proxies send the same frames, so no connector can repeat the call for the first alone. The manual promises that a call is not repeated after `REFUSED_STREAM`,
and a second hold on a card is worse than a failure without a charge, so the change was dropped. The handling of a graceful GOAWAY does trust the server in this way.
