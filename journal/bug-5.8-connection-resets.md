# 5.8: well-behaved clients get resets from an edge

**Partly fixed.** Found by [model-run reviews](review-merchant-path.md#where-resets-come-from).

| Case | Cause | State | Test |
| --- | --- | --- | --- |
| An HTTP/2 request to a stalled loop meets the idle or receive timeout | Only HTTP/1.1 read the socket before a timeout | Fixed | `StalledLoopTest.servesAnUnreadHttp2RequestAtTheIdleTimeout` |
| An early HTTP/2 response is not followed by its reset, and the send timeout later closes the whole connection | The reset was tried once, before throttling or flow control had released the response | Fixed: it follows the response's last frame | `Http2LimitsTest.resetsARefusedRequestOnceFlowControlHasReleasedItsResponse` |
| A connection is lost after 32,768 refused streams | Netty's limit counts only the resets that a client provokes | No bug. A replacement was written and removed, because its test passed without it | `Http2LimitsTest.keepsTheConnectionHoweverManyStreamsItRefusesForLackOfBuffers` |
| Idle connections close early near the limit, and a close can cross a request | HTTP/1.1 cannot announce a close on an idle connection | Open. At a finite limit an edge must close an idle connection or refuse a new one, and either can fail a request | `ConnectionLimitTest.keepsAnIdleConnectionUntilTheIdleTimeoutAtTheLimit`, an expected failure |

The first two tests fail without their fixes. The 813 resets at peak were still not reproduced.

**On real processes.** An edge sent the reset after a response that flow control had delayed, and kept a connection through 35,679 refused streams. The stalled loop was shown only by its test.

**Cost.** One more read of the socket before an HTTP/2 timeout or close.
