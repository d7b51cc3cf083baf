# 4.1: a few addresses without an API key take every connection

**Found by.** A model-run review.

**How it showed.** Four addresses filled an edge, and every merchant's new connection was closed at once.

**Cause.** An address could take 32 connections for each free one, and nothing was ever taken back. Four addresses left none.

**Fix.** A connection counts as authenticated after its first 2xx or 402 under `/v1/`. Where a new connection would be refused, it now evicts
the newest unauthenticated one of the address that has the most, if that is more than twice its own address's count plus one.
Plain max-min fairness among addresses was rejected: a hundred addresses could then close nearly all of a load balancer's connections.

**Test.** `AddressLimiterTest` and `ConnectionLimitTest.evictsAnUnauthenticatedConnectionAndKeepsAuthenticatedOnes`. Four cases fail without the eviction.
`AddressLimiterTest` was rewritten for the new interface, with its old counts.

**On real processes.** An edge with 2,000 open files got 1,700 connections from each of four addresses, and 80 more before each payment.
A fifth address paid on ten new connections: 10 approvals, against 10 failed handshakes with 0.2.0. An older connection kept working in both.

**Cost.** A lock for each accept, close and first success. Up to 64 connections above the limit while evicted ones close. At the limit, a merchant's
first request on a connection can be reset if its address has the most such connections.

**Limits.** Behind a proxy that hides the addresses, only that proxy can tell a flood from merchants. So it is with as many addresses as connections.
Bandwidth and handshakes have no limit for each address.

**Handshakes stay open.** The newest connection's handshake goes first, so one address that exceeds the handshake capacity keeps others waiting.
`HandshakeQueueTest.startsTheHandshakeOfAnotherAddressDuringAFlood` is expected to fail. Established connections are not affected. No fix was tried: taking addresses in turn is a new security feature,
and would give a proxy that carries every merchant the share of one address.

**Bandwidth breaks no promise.** The brief promises nothing about an attack on the network. Packets fill an edge's link before its process sees them, so only a device in front can limit them.
