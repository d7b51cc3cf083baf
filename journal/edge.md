# The edge

## Problem

The epoch moved in under 2 s, but merchants' connections ended inside the site that failed. With per-merchant
HTTP/1.1 pools, a client that does not retry saw 63 to 159 errors in each takeover at 100 payments/s, some for
customers who were charged. At 12,000/s all 67,000 connections had to be opened again, and the gap was 5 s with
ECDSA and 11 s with RSA.

## Decisions

**The peer transport, and not HTTP/2, between edge and gateway.** It already authenticates by node name,
replaces silently cut connections, passes the sandbox's link proxy and runs in the simulator. The price is that it
may drop messages, where a stream would break. Sessions therefore number their messages, and a gap restarts the
session. A timeout for each request was the alternative: it cannot be shorter than the slowest acquirer, so a lost
message would have cost 10 s, and overload would have triggered it.

**A link for each pair of loops.** Other nodes share one link among a peer's loops, with a reader that passes
messages on. A busy reader would then make all of a gateway's loops look busy, and the edge could not avoid it.

**Telling a replay from a merchant's retry.** The first call should wait for a decision, and must not be labelled
`Idempotent-Replayed`, since a shop may skip fulfilment for a replay. After a lost attempt the edge cannot know which call created the operation.

| Option | Why not, or why |
| --- | --- |
| Derive the attempt id from the call | Two gateways could then hold the same attempt id, and both be granted the send. Splitting its 64 bits weakens P1, and it is cleared at the decision. |
| Compare the operation's creation time with the call's age | Depends on the clocks of two sites, and is wrong for concurrent duplicates. |
| Store 32 bits of the call's id | Chosen. 6 bytes a payment. A collision, one in 2^31 retries, changes only a header or a wait. |

**The edge waits, and the gateway only watches.** A request that waited in the gateway would hold an admission slot,
and block a switchover's drain for up to a minute. The gateway returns the 202, the edge asks to be told of the decision,
and then repeats the request. That costs one more round trip for a payment in doubt, and no new way to produce an answer.

**Refusals by a serving gateway are repeated for 4 s only.** The first version repeated every 503 until the hold timeout.
With every acquirer down, each checkout would have hung for 30 s, and 360,000 connections would have been open at
peak. A count of seven attempts was the second version; a refusal that itself takes 4 s then kept the merchant for 36 s.

**Edges are 15 ms from each site in the sandbox.** Merchants there are at distance 0 from everything, so this adds 30 ms
that a merchant near an edge would partly pay anyway. It is the stricter choice.

**Handshakes move between loops.** Netty's delegated tasks cover BoringSSL's callbacks, and not its own signing. A private key
method would move the signature to the JDK's slower RSA. So a connection is registered with a handshake loop first, and then moved.

## First run

On a sandbox with 100 payments/s from Node's HTTP/1.1 agent without retries, and a load average of 75 on 32 cores:
no error in 6,000 payments across `kill`, `cut-ingress`, `cut-acquirers`, `cut-database` and a frozen gateway. Every payment in doubt got its
final answer in its own call.

## On separate machines

[Performance](../docs/performance.md#merchants-own-connections) has the last campaign. Before it:

- The first four runs were invalid. The script read several lines as the active site, and cut off both sites. Two of them had no error through
  the resulting outage of 17 s, because the edges held every request.
- At 49ba7a5, with seven of eight generators (about 10,500 payments/s), a site loss had a gap of 1.7 s. With about 31,500 retries/s it had no error and a gap
  of 13.1 s, on 147,000 connections. Handshakes peaked at 16,400/s and cost about 1 ms each with RSA-2048.

The full storm then failed twice, with 612 and 840 errors, and a third of it passed. The limit is arithmetic: during a gap of 2 s no
connection is freed, so 96,000 requests each need a handshake, which takes these edges over 5 s. Requests that wait for a handshake
cause more connections. The generators also lagged, by 154 and 270 ms at p99.

Not tried: an ECDSA certificate, a faster RSA implementation, and serving handshakes oldest first. Answering a duplicate of a held key at once would free
its connection, but the only truthful answer is 409, which a client without retries sees as an error.

## A cutoff at peak

The first `dev cutoff --rate 12000` failed: a host-capture batch was still draining 20 s after its cutoff. Other work had raised the machine's load
average above 100, and the site's lease lapsed repeatedly in the 10 s around the cutoff, which restarted the close. The second run, at a load average of about 70, passed.
