# 5.2 and 5.10: a retry storm exhausts the TLS handshakes

**Open at full size.** Nothing in the product changed.

**Found by.** Model-run measurements of [edges](../edge.md#on-separate-machines) and of [direct connections](../direct-connections.md).

**Cause.** In a takeover each held HTTP/1.1 request occupies its connection, so every further request needs a handshake. No HTTP refusal can be sent without one.
A connection that waits for 60 s is closed. No request has been read from it, so a retry is safe.

**On real processes.** 1,000 merchants with their own pools sent 300 payments a second, and 900 retries a second for 50 s. The certificate had RSA-4096, and the handshake threads shared one
core, on which they reached 270 and 330 a second. Site a was killed early in the storm. One run each:

| Ingress | Errors in about 54,000 requests | Gap | Longest wait in it | Added p99 for the rest of the storm, from 10 s after the fault |
| --- | --- | --- | --- | --- |
| One edge | 0. 27 first attempts got 202 | 7.3 s | 6.5 s | At most 218 ms in any 5 s |
| The sandbox's load balancers, without edges | 343 resets, 9 failed connects | 9.7 s | 9.4 s | At most 155 ms |

So at about four times the handshake capacity, every merchant of an edge got an answer, and service returned during the storm. Direct connections end at the site that is lost, so no change to that site can
keep them. The 36,000 retries a second, and the HAProxy files, were not run again.

**Test.** `HandshakeQueueTest.startsNewHandshakesPromptlyThroughoutAnOverload` passes. `startsEveryHandshakeOfALastingOverload` is an expected failure.
