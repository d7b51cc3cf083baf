# Acquirer links that outlive a site

## Problem

A destroyed active site was the worst incident: 0.9 s of failed checkouts at 12,000 payments/s. Nine tenths of them were responses that the acquirers sent to dead
gateways, which only inquiries could recover. No faster takeover changes that. The aim was 0.15 s and a tenth of the payments in doubt, for at most 35 ms.
The relay was to be kept, off by default, only if it gained five times. It gains fourteen times, and is kept.

## What had to hold

A checkout is served if its decision arrives within 3 s beyond the acquirer's time, and shards have leaders about 2 s after the kill.

| Payment at the kill | Needs | Result |
| --- | --- | --- |
| At its acquirer | The response at the new leader as soon as that serves, and the edge's replay or watch | Served. The longest added wait was 2.8 to 2.96 s, so the margin is small |
| Held at an edge | Nothing new | Served, as before |
| Intent committed, call still in the site | A second grant, with the card from the edge's replay | Fails, but after about 2 s and without an inquiry. This is all that remains: one round trip between the sites |

## Options

Only the chosen one of each pair was built. The others were judged by reading.

| Question | Chosen | Rejected |
| --- | --- | --- |
| Host | A role of its own, so a cluster without such nodes has no relay | The edge. It faces the Internet, and its certificate would have to permit reporting approvals (I5). Its loss would put payments in doubt (I1), and a takeover's handshakes would delay the responses |
| Which calls | Payments only | All of them. Recovery and settlement calls are repeatable, and the gateways' own links are the fallback when no relay is available |
| Who commits | The gateway, and the relay only after 1 s or at the end of the epoch | Always the relay. It saves no hop, because the gateway still answers the edge |
| Who asks for a proof | The relay polls each leader for the payments in doubt that name it | The resolver calls the relay, which needs a second kind of recovery call |
| Forgetting | After 30 to 60 s. Every lower reference of that shard then counts as seen | At the commit. After a restore the payment would look open, and the relay would "prove" an approved payment unsent |
| Unsent payments | Fail | Granting them again in the new epoch would remove the last 0.065 s. It changes P1, the resolver's visibility bound and the drain before a close, and the aim was met without it |

The existing call forwarding carried less than expected: it has a deadline of 1 s, no lease and no memory of results. P4's offer of late responses was reused unchanged.

## Why the amended rules are as safe

- *P1.* The attempt that holds the grant passes the call to one lifetime, which claims the reference before it writes. A copy, and a call after a refusal, find it claimed. No clock is involved.
- *Deadline.* The gateway adds its remaining time, less 2%, to a reading of the relay's clock that was taken before it arrived. So the write precedes the deadline that the resolver and the batch close assume.
- *E1, E2.* The relay checks a lease of the intent's epoch right before the write, and the witnesses wait for it like a gateway's. So every sender of an earlier epoch has still stopped when a term starts.
- *P5.* "Not found" at an acquirer still proves nothing. The new proof comes from the only process that could have written.

## Measurements

`bin/lantern bench incident NAME --relays 2 --duration 10 --json`, on an idle virtual machine with 32 cores (AMD EPYC), at 12,000 payments/s from pools.
The acquirers' time is from their records. `verify` passed in every run, and under 0.6% of the time was stolen. The last two rows are of a later build, with `--duration 8` and the stores' loop pacing in the relays.
The launcher gave the relays default JVM options in all of these runs, and they now get a gateway's. Sales at hosts were still single messages.

| Incident | Relays | Failed checkouts, s | By cause | Needed an inquiry | Their decision, p50 / last | Before: p50 / p99, ms | Before: cores, of them relays |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `kill-active` | 2 | 0.067 | 793 failed unsent | 0 | | 174.4 / 185.6 | 10.5, 0.91 |
| `kill-active` | 0 | 0.904 | 738 voided, 1,415 pending, 8,687 late | 9,914 | 21 s / 112 s | 140.5 / 151.7 | 9.0 |
| `kill-active` | 2 | 0.063 | 756 failed unsent | 0 | | 176.0 / 191.1 | 9.8, 0.84 |
| `kill-active` | 2 | 0.064 | 768 failed unsent | 0 | | 175.6 / 190.5 | 11.1, 1.06 |
| `kill-relay` | 2 | 0.562 | 1,749 voided, 777 pending, 4,218 late | 6,837 | 18 s / 85 s | 177.5 / 193.4 | 11.5, 1.11 |

Direct links have one run here. [Earlier undisturbed ones](incident-figures.md) gave 0.87 to 0.92 s.

The other incidents ran once each at 400 payments/s, with `--light-jvm true --shards 4`, on a busy shared machine. They give counts, and their latencies mean little.
At this rate the inquiry limits do not delay a decision, and no cap fills.

| Incident | Relays | Failed checkouts, s | Needed an inquiry | Their decision, p50 / last |
| --- | --- | --- | --- | --- |
| `kill-active` | 0 | 1.013 | 405 | 12 s / 67 s |
| `kill-active` | 2 | 0.085 | Not recorded | |
| `kill-gateway`, one of two | 0 | 0.493 | 197 | 12 s / 65 s |
| `kill-gateway` | 2 | 0.025 | 10 | 9.4 s / 9.5 s |
| `kill-relay`, one of two | 2 | 0.513, and 0.585 in a second run | 222 | 12 s / 68 s |
| `repeated-takeovers`, six in 75 s | 0 | 5.925 | 2,370 | 12 s / 134 s |
| `repeated-takeovers` | 2 | 0.410 | 0 | |

## What it costs

- **Latency is at the limit:** 34 to 36 ms more at p50, and 34 to 39 ms at p99, against the aim of 35. The round trip to the relay is 30 ms of that.
- **The worst incident moves, and shrinks much less than fourteen times.** One of two relays costs 0.56 s: half of the payments in flight, and half of the 250 ms until gateways avoid it.
  N relays should cost 1.1 / N s, which was not measured. Relays that share the third location would lose about 1.1 s with it, where `spread` now loses nothing.
- A takeover waits for the lease of a relay that is paused or cut off.

## What failed

- The stores' pacing, which adds less delay than a gateway's, gained no latency in the relays, which used 1.1 cores with it and 0.9 without, on different builds. It was removed.
- A gateway's router limits its payments in flight to the streams of its own HTTP/2 connections, which grow only with use. Relayed payments would have filled that limit, so they are now left out of it.
- Counting every inquired payment as in doubt gave 996 for about 220, because the sweep for duplicates also inquires. Only an inquiry before the decision counts.

## Tests

`RelayChecker` follows the messages and the writes: one relay and one epoch for each payment, and no write of a payment that anybody reported as unsent. Three planted bugs break A1, A2 and A4.
`RelayTest` has the single faults, and `RelayIT` real processes.

Of 2,040 schedules of six kinds with relays, one failed, at seed 500000206. The cause was older: the search of a gap counted an unsent inquiry among the six after which it skips a reference. That is fixed.

## What remains

- A slow relay gets no new payment while its probes are 250 ms late, but is not compared with its peers. No incident measures one.
- A late response that a relay offers does not free the slot in its gateway's cap. The slot expires at the inquiry rate.
- A gateway whose own link to an acquirer is down routes nothing there, even if the relays reach it.
- The witnesses' status lists a dead relay as a failed node, and does not say whether payments use relays.
