# F11: an acquirer's HTTP/2 limits failed valid payments

**Found by.** A model-run tester of a7cef10.

**How it showed.** With 100 streams, or a GOAWAY every 250 requests, up to 432 of 1,200 payments got 402.

**Cause.** A loop had one connection. A call that found it full or ending was `NOT_SENT`, which is final, and routing did not know.

**Fix.** `ConnectionPool` opens up to 16 connections, at once and from half of their streams. A call waits unsent for up to 2 s, and its send guard is evaluated at the write. Paced calls do not wait, since they would leave in a burst. Routing reserves no more payments than the connections have streams.

A request that crosses a GOAWAY is still in doubt, and then fails. RFC 9113 permits repeating it, but P1 does not, and that rule was kept. `RequestLimit` avoids the recurring case: it learns the count at which a server ends its connections.

The model-run tester of the fix found two faults in it, both fixed:

- A draining proxy taught a limit of one request, for ever. A limit is now at least 100, and is forgotten after four connections that the server did not end there.
- A burst of 800 was routed before any call was written, and about 130 failed at an acquirer that refused further connections. Hence the reservation against streams.

**Test.** `HttpConnectorTest`, `HttpLinkTest.stopsAtTheRequestCountAtWhichTheServerEndedTwoConnections`, `RequestLimitTest`.

**On real processes.** The script passes: 1,200 of 1,200 approved under each limit. The tester's two scripts pass after the corrections.

**Cost.** More connections to an acquirer with a stream limit. A burst above the open streams goes to other acquirers, or gets 503. **Left:** a request that crosses an unannounced GOAWAY, as at a reload, fails without a charge.
