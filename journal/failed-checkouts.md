# Measuring failed checkouts

The target is failed checkouts in the worst incident, and nothing counted them. The takeover gap misses an incident in which
payments are slow but served, and the error counts miss a long hold.

## Which request decides

A checkout is judged by its payment's first request alone. The alternative was the first final response, retries included.
The two agree for pooled merchants, who never retry. For multiplexed ones a refusal that a retry repairs within 3 s would not count,
although the target says that a refusal does. The first request also gives each failure one cause without any state by key.

## Whose clock gives the acquirer's time

| Source | Fault |
| --- | --- |
| `Server-Timing` | A replay has none, so all of its latency counts. A stalled gateway reports its own stall as the acquirer's time. |
| The acquirers' records, joined through the ledger | Needs an export of both, and a map of the payments in memory |

`bench incident` uses the records, and prints the other figure beside it. `lantern load` has only the header. One run each at 300/s
on a busy shared machine, with incidents of 8 s:

| Incident | By `Server-Timing`, s | By the records, s |
| --- | --- | --- |
| Every acquirer takes 3.2 to 4 s | 10.1 | 2.2, all of it from before the incident |
| The third location is killed | 8.9 | 8.4 |
| A stale standby takes over | 2.6 | 2.5 |

## The throttle

A shell loop would fork for each phase and could signal a reused pid. A small Java process calls `kill` directly, under a
file lock, and only while the node's throttle file names it. `heal` removes the file under that lock, so no SIGSTOP can follow it.
Sampling `/proc` gave 89 and 90% for 90 ms in 100, and 23% for 100 ms in 400. The process takes about a second to start, so an
incident is timed from its first stall and not from the command.

## The heavy merchant

It has its own load run and history, so that the other merchants keep their full rate. It drops refused payments: the generator's
retries or outcome checks would multiply the flood. It uses HTTP/2 by default. At 120,000/s with calls of about a second, a pool
would need some 120,000 handshakes at once, and one machine would measure those. `--heavy-client pooled` remains for larger setups.

## What failed

- The cause `generator` first took any response that was late by less than its scheduling lag. It claimed 1 of 2,523 failures
  in a run whose lag had a p99 of 2 ms. The lag must now exceed 100 ms.
- The only trial at 12,000/s shared its 32 cores with other work, and 23% of the time was stolen. The cluster fell behind in the warm-up,
  with connect times of 41 s, and never recovered. The benchmark now warns of failures before the incident, and its warm-up went
  from 25 s to the 40 s of the other benchmarks.
- That trial also lost a request until its timeout, because its connection closed while it moved to the worker's loop.
  This now counts as a failed connect.
