# Keep-alive pools: draining, ticket keys and the overload signal

The first version was tested with a few HTTP/2 connections. With one HTTP/1.1 pool for each merchant, a planned
switchover lost 1,300 requests, only HTTP/2 input could start the per-merchant limit, and a gateway logged 120,000
warnings a minute. [Ingress alternatives](ingress-alternatives.md) has the measurements on separate machines.

## Draining

HTTP/1.1 has no GOAWAY. When a server closes an idle connection, a request that is sent within the next round trip is lost.
The old drain closed every idle connection after one second. The expected loss is the rate at which pools use those connections, times
the round trip, so closing them gradually does not reduce it. Only waiting does, as the busy merchants use up their connections first.

| Option | Why not, or why |
| --- | --- |
| Send an unsolicited 503 or 408 before closing | Turns a reset into an error response, which is still an error |
| Advertise a short `Keep-Alive: timeout` | Not every client reads it, and it causes handshakes all day to help a rare event |
| Keep each connection until its next response | Chosen |

After a switchover the process lives on, so a retired connection simply stays open, and the standby forwards its one request. New connections to the standby
are still refused. Reconnections also spread over minutes, and not one second.

A stopping process has to close the rest at some time. Calculated for 40,000 Zipf merchants at 9,000/s, with one idle connection each and a 30 ms round trip,
that loses 22 requests after 15 s, 0.7 after two minutes and 0.01 after five. So the drain ends after 2 s without a
request, or at the idle timeout of five minutes. The loss is then unlikely, and not impossible. The price is a slow rolling restart at peak. A node without a peer of its role skips
the wait, because its listener is already closed and waiting would only prolong the outage.

## Ticket keys

| Option | Why not, or why |
| --- | --- |
| A key file that operators rotate | Nobody rotates it, and it then decrypts all recorded TLS 1.2 traffic |
| Random keys, distributed by the witnesses | A new protocol, and a secret that edges would have to receive |
| Keys derived from the merchant private key and the hour, for both TLS versions | The private key would decrypt recorded TLS 1.2 traffic, which undoes ECDHE |
| The same for TLS 1.3 only | Chosen. Its resumption has a fresh key exchange, so a ticket key permits nothing that the private key does not |

BoringSSL has one switch for the tickets of both versions, so there are two contexts, and the ClientHello selects one. The shared one refuses TLS 1.2, so a parsing
error cannot weaken anything. `openssl s_client` resumed TLS 1.3 between two machines, and made a full handshake for TLS 1.2. The gain in a takeover was not measured,
because the load generator never resumes.

Two versions of the test were wrong: a JDK client gives a resumed TLS 1.3 session a new creation time, and it finds a session by the socket's real port.

## Overload

The signal is the duration of one loop iteration, which a request of any origin waits for. A timer's lateness was the first idea, but it
hides iterations shorter than the timer's period. HTTP/2's read backlog remains as well: its time slice keeps iterations short on purpose.

That backlog refuses a fixed tenth, and TCP backpressure does the rest. Pools and edges do not respond to backpressure, so under lag the limit keeps falling. It ignores the first
10 s of serving, because an edge passes a 429 on, and the backlog of a takeover ends without one. The thresholds are reasoned and unit-tested, and were not tuned under a real overload.

## Warnings

Netty's protocol negotiation handler warns about every failed handshake, and the handshake loops no longer use it. To cover the next such source, each logger is limited to 100 warnings in 10 s.

## The shipped HAProxy files under load

HAProxy 2.6 ran both files, two processes of each, in front of a sandbox without edges. Everything shared 8 cores of a busy machine, so the
load was a tenth of the peak: 1,200 payments/s from 4,000 merchants with pools and no retries, on up to 6,900 connections. A site was frozen together with its load balancer.

| Gap, and errors | RSA-2048 | ECDSA |
| --- | --- | --- |
| Site frozen, twice | 4.5 s, 3,305; 4.4 s, 2,891 | 4.5 s, 3,189; 3.9 s, 2,825 |
| One gateway frozen | 4.3 s, 1,580 | 4.2 s, 1,601 |
| Switchover | No error; longest wait 2.7 s | The same |

No request timed out. The gaps are HAProxy's three failed checks, and say nothing about handshakes at peak. A first run at 3,000/s with RSA never
recovered from its first fault: the generator, which shares the cores, lagged by 18 s. The runs showed three faults.

| Fault | Change |
| --- | --- |
| While no site was ready, half of the new connections went to the standby, which refused them. The active site misses a check when it is busy, and when the check reaches a draining gateway that the site's load balancer has not yet dropped | The global file prefers the site that was ready in the last seconds |
| After a switchover the standby forwards the requests of retired connections. When the active site then froze, about 30 waited for the 30 s timeout although the standby served after 2 s. `lantern verify` reported that in the ECDSA run | They get 503 once their gateway has answered no probe for 2 s |
| A reset of a connection that waits for its handshake logged a warning: 13,600 in the overloaded run, of which the limit let 1,608 through | The queue gives the pipeline an error handler, and skips the connection |

Wrong guess: that preferring the site which does not answer 503 would do. During a drain both answer 503 for up to 1.2 s, and 7 requests were refused.
With the final file and RSA, the gaps were 5.0, 4.3 and 4.0 s, and a gateway's drain lost no request.
Requiring several failed checks before a site counts as unready would have delayed every takeover instead.

The standby could have served a forwarded request itself after the takeover. A capture needs no idempotency key, however, so repeating it could answer
"already captured" to the call that captured. Direct merchants must retry in a takeover anyway. A stopping gateway used to ignore probes, which would now
have failed its slow requests, so it answers that it takes no more. One of release 0.1.0 still ignores them. Both cases are tested on the simulated clock; the
HAProxy run was not repeated.
