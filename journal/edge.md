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

[earlier-figures.md](earlier-figures.md#merchants-own-connections) has the last campaign. Before it:

- The first four runs were invalid. The script read several lines as the active site, and cut off both sites. Two of them had no error through
  the resulting outage of 17 s, because the edges held every request.
- At 49ba7a5, with seven of eight generators (about 10,500 payments/s), a site loss had a gap of 1.7 s. With about 31,500 retries/s it had no error and a gap
  of 13.1 s, on 147,000 connections. Handshakes peaked at 16,400/s and cost about 1 ms each with RSA-2048.

The full storm then failed twice, with 612 and 840 errors, and a third of it passed. The limit is arithmetic: during a gap of 2 s no
connection is freed, so 96,000 requests each need a handshake, which takes these edges over 5 s. Requests that wait for a handshake
cause more connections. The generators also lagged, by 154 and 270 ms at p99.

Answering a duplicate of a held key at once would free
its connection, but the only truthful answer is 409, which a client without retries sees as an error.

## Cheaper handshakes

3727a41 signs with AWS-LC through a private key method, and runs handshakes on every spare core. 0c41b40 lowers an edge's compile thresholds to a tenth.

The records of their runs on separate machines were lost, and this is all that is known. Between the two commits, at 12,000/s with 36,000 retries/s and RSA-2048,
the cluster's first takeover collapsed with 27,575 errors, because the handshake code was not yet compiled. The next five had no error, and handshakes
reached about 25,000/s. Their gaps are unknown, and so is the effect of 0c41b40.

The runs below used 10 cores of a 32-core Xeon virtual machine, which other work shared at idle priority or on other cores. Each is the first takeover
of a new cluster. Two edges shared two cores, and everything else eight.

```sh
lantern bench takeover --fault kill --rate 500 --storm-rate 1500 --merchants 1666 --rsa-key-bits 2048 \
  --light-jvm false --stores-per-site 1 --gateways-per-site 1 --log-replicas 1 --shards 4 --gateway-workers 2 \
  --direct-links true --edges 2 --acquirer-lag-scale 0.05 --warm-up 30 --duration 14 --storm-start 2 \
  --storm-duration 12 --check responses
```

| Variant, alternated; no run had an error | Handshake threads' CPU ms for each new connection | Gap, s | Longest wait, s | Compilers' cores in the first 2 s |
| --- | --- | --- | --- | --- |
| Both commits | 0.87, 1.02, 0.95 | 1.7, 1.8, 1.9 | 2.0, 3.8, 3.1 | 0.7, 1.1, 1.2 |
| BoringSSL signs | 1.47, 1.62, 1.13 | 2.0, 4.9, 1.9 | 4.0, 5.2, 2.5 | 0.8, 1.1, 0.8 |
| Default compile thresholds at the edges | 1.02, 1.00, 0.89 | 1.8, 1.9, 1.8 | 2.5, 3.0, 2.0 | 0.5, 0.6, 0.5 |
| Both commits, ECDSA | 0.55, 0.54, 0.52 | 1.7, 1.7, 1.8 | 2.0, 1.9, 2.0 | 0.8, 0.8, 0.4 |

AWS-LC saves a third. The additional threads were not measured, since these edges have one. **The lower thresholds gained nothing here,** and the compilers
took more of the storm's first seconds. These edges had made 1,000 handshakes each before the fault, and one at peak has made 5,000, so the runs do not settle the case
that the option is for. A warm-up with real handshakes would not depend on traffic, and was not tried.

## Beyond the handshake capacity

The same setup with longer storms. Merchants scale with the rate.

| Payments + retries a second | Key; edge cores | Requests / handshake capacity | Errors | Gap | Longest wait | Generator's lag, p99 |
| --- | --- | --- | --- | --- | --- | --- |
| 750 + 2,250, three runs | RSA-2048; 4 | About 1 | 0 | 1.8, 2.7, 4.5 s | 2.2, 2.3, 3.7 s | 68, 243, 890 ms |
| 1,500 + 4,500 | RSA-2048; 2 | 4 | 0 | 6.8 s | 10.6 s | 691 ms |
| 500 + 1,500 | RSA-4096; 2 | 4 | 0 | 2.1 s | 6.6 s | 5 ms |
| 1,500 + 4,500 | RSA-4096; 2 | 13 | 754 | 23.0 s | 30.5 s | 5 ms |

RSA-4096 costs an edge 2.9 ms and the client little, so it overloads only the edges. The guess was that this would collapse, and it did not. Once the site serves, pools reuse
their connections, new connections fall to the usual rate, and the queue drains during the storm. Serving the newest first keeps new payments fast meanwhile: in the last row their
p50 was back at 100 ms within 7 s. The longest wait is about 2 s times the third column.

The last row's errors were all failed connects, at the queue's timeout of 30 s. SDKs wait for 80 s, so it is now 60 s. One run with that had no error, a gap of 34.9 s and a longest wait of 39.0 s.
The collapse on separate machines was not reproduced, so its cause is not established.

## A quarter of the storm

Each run is the first takeover of a new cluster, on an otherwise idle 32-core AMD EPYC with at most 0.4% stolen. The commits alternated.

```sh
lantern bench takeover --fault kill --rate 3000 --storm-rate 9000 --merchants 10000 --rsa-key-bits 2048 \
  --acquirer-lag-scale 0.05 --warm-up 36 --duration 24 --storm-start 6 --storm-duration 15 --drain-timeout 20
```

| Commit | Errors | Gap, s | Longest wait, s | Connect time p99, s | Generator's lag p99, s | Added p99 in the rest of the storm, ms |
| --- | --- | --- | --- | --- | --- | --- |
| 5c60b48 | 0, 0, 0 | 5.6, 5.9, 5.1 | 4.7, 4.7, 4.1 | 4.6, 4.6, 4.0 | 1.1, 1.1, 1.0 | 136, 142, 112 |
| 0c08434, with the longer handshake timeout | 0, 0, 0 | 5.2, 6.2, 5.2 | 4.2, 5.1, 4.1 | 4.0, 4.8, 3.9 | 0.9, 1.1, 0.9 | 111, 113, 108 |

`lantern verify` passed the 8 checks that it exercised in every run. The connect time accounts for most of the gap, and the machine's busiest second was 7 to 11% idle.
The commits do not differ here.

## Restarts, a killed edge and payments in doubt

| Run | Result |
| --- | --- |
| Payments in doubt in the three runs at 750/s, with the acquirers' real lags and a sixteenth of their limits | 88.8, 87.7 and 89.6% got their final answer in the submitting call, and the rest a 202 |
| Rolling restart of a default sandbox's 17 nodes, at 500/s from 300 merchants | No error in 107,111 requests, and at most 1.0 s added. The load ended before the last three nodes. A second run restarted both edges, without an error in 35,243 |
| One of two edges killed at that load, three times | 274, 273 and 255 errors. Gaps of 90, 72 and 92 ms. No 202, and no payment voided or in doubt |

Unexplained: after one witness's restart, `lantern status` reported three times that one shard had no working leader, although no request failed.

## A cutoff at peak

The first `dev cutoff --rate 12000` failed: a host-capture batch was still draining 20 s after its cutoff. Other work had raised the machine's load
average above 100, and the site's lease lapsed repeatedly in the 10 s around the cutoff, which restarted the close. The second run, at a load average of about 70, passed.
