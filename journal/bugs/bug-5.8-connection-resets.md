# 5.8: well-behaved clients get resets from an edge

**Partly fixed.** Found by [model-run reviews](../review-merchant-path.md#where-resets-come-from).

| Case | Cause | State | Test |
| --- | --- | --- | --- |
| An HTTP/2 request to a stalled loop meets the idle or receive timeout | Only HTTP/1.1 read the socket before a timeout | Fixed | `StalledLoopTest.servesAnUnreadHttp2RequestAtTheIdleTimeout` |
| An early HTTP/2 response is not followed by its reset, and the send timeout later closes the whole connection | The reset was tried once, before throttling or flow control had released the response | Fixed: it follows the response's last frame | `Http2LimitsTest.resetsARefusedRequestOnceFlowControlHasReleasedItsResponse` |
| A connection is lost after 32,768 refused streams | Netty's limit counts only the resets that a client provokes | No bug. A replacement was written and removed, because its test passed without it | `Http2LimitsTest.keepsTheConnectionHoweverManyStreamsItRefusesForLackOfBuffers` |
| From 75% of the limit, idle connections closed early although no slot was needed | The idle timeout fell with the number of connections | Fixed: at the limit, each new connection evicts the one that has been idle longest, if for over 10 s | `ConnectionLimitTest.keepsAnIdleConnectionUntilTheIdleTimeoutAtTheLimit`, which was an expected failure, and `evictsOneIdleConnectionForEachNewOneAtTheLimit` |
| An evicted HTTP/2 connection that had been idle for 40 s got no GOAWAY; found by a model-run tester | That fix caused it: the forced close for a client that does not read came first | Fixed: it follows only a GOAWAY | `ConnectionLimitTest.sendsGoAwayToAnEvictedConnectionHoweverLongItWasIdle` |
| An eviction can cross a request | HTTP/1.1 cannot announce a close on an idle connection | No fix can exist. With N connections at a limit of N, another must be refused or replace one, and the edge cannot know which has a request in transit | `ConnectionLimitTest.servesANewConnectionAndEveryIdleOneAtTheLimit`, an expected failure |

The first two tests fail without their fixes. `MerchantListenerTest.closesIdleConnectionsEarlyAtTheLimit` required the early close. It now requires, within the same time, that a new connection
replaces exactly one. An unsolicited 408 before the close was considered and not built: a client that does not read idle connections would take it for the response to its next request.
The 813 resets at peak were still not reproduced.

**On real processes.** An edge sent the reset after a response that flow control had delayed, and kept a connection through 35,679 refused streams. The stalled loop was shown only by its test.
An edge with a limit of 1,200 kept all of 1,180 idle connections for 45 s, where 78 closed before the fix. Then 400 payments on new connections were approved, and 381 old connections closed. The tester's script now sees a GOAWAY on all 51 evicted HTTP/2 connections.

**Cost.** One more read of the socket before an HTTP/2 timeout or close. A set of each loop's idle connections. The limit can be exceeded by a sixteenth until the loops have evicted.

**Check of the changed test.** A model that did not write it read the change to `MerchantListenerTest`. The old test required the faulty close. The new one keeps its 15 s for a connection to become evictable, allows Awaitility's 10 s for the eviction, and requires an exact count. It is as strict for the new behavior.
