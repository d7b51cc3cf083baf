# Sessions that resume, home loops and fewer probes

## Problem

After 0.6 s of silence an edge restarted a session and repeated every open request. When all gateways were starved, the replays
kept them starved: they had not recovered 65 s after a burst. Every edge loop also sent to, and probed, every gateway loop. That was 11,520 probes a second
in an idle cluster, and few requests in each write.

## Resuming

| Option | Why not, or why |
| --- | --- |
| A longer timeout | It would delay the recovery from a dead gateway. |
| An expiry time in each request | The edge's estimate of the gateway's clock is worst after a pause. A saturated gateway's queue is as long as the expiry, so it would skip requests that nobody repeated. |
| The gateway returns what it read after a silence, and the edge sends it again | It repeats requests under starvation, which is the fault. |
| The gateway keeps those requests until the edge confirms the session | Chosen. It needs no clock and sends nothing twice. It costs one round trip after a silence of 1 s. |

The edge gives up a silent session only if another gateway is prompt, and within a budget. The first budget also refilled by 20 replays a second, which allowed 34% replays at 250 requests a second.

The table is from simulated time: the real edge and `EdgeService`, 1,000 requests/s for 30 s, and two scripted gateways that both stall. They have no limit of capacity,
so the old figures come from the replays and their pacing alone.

| Stall / period, ms | Attempts a request: before | After | Added p99, s: before | After | 503s before; after |
| --- | --- | --- | --- | --- | --- |
| 700 / 1,000, together | 8.8 | 1.0 | 30.5 | 1.2 | 271; 0 |
| 900 / 1,000, together | 3.3 | 1.0 | 30.1 | 1.4 | 751; 0 |
| 1,500 / 2,000, together | 7.0 | 1.0 | 30.0 | 3.0 | 1,501; 0 |
| 900 / 1,400, in turn | 10.6 | 1.27 | 29.8 | 3.2 | 0; 0 |
| 1,500 / 2,000, in turn | 8.4 | 1.30 | 30.4 | 5.5 | 0; 0 |

On real processes, both active gateways were stopped for 94 ms in 100, at 250 payments/s with a burst of 1,500. The p99 stayed below 220 ms, but that shows nothing about sessions:
the witnesses had moved the epoch off the slow site. Real gateways that are starved at both sites were not measured.

## Home loops

A prototype with one gateway loop for each edge loop, and probes every 500 ms, saved 5 to 7% of the cluster's CPU at 24,000/s. A fixed assignment cannot be the product:
each gateway loop has an equal part of the acquirers' caps, and one HTTP/2 connection can bring most of the traffic to one edge loop. So each status carries the
loop's open requests from other sessions, and the home has only a 15% advantage. The loops of each edge cover all gateway loops, so the loss of an edge leaves the load even.

## Probes

Slower probes would delay the detection of a lost site. Sharing one probe's result between an edge's threads would make the edge's logic nondeterministic.
Instead, one loop probes each gateway at the old rate, and the edge's report is the union over its loops. A lost gateway leaves it within 250 ms, as before.

| Two edges and four gateways, each with two loops; simulated | Before | After |
| --- | --- | --- |
| Probes a second, idle | 640 | 208 |
| Probes a second, under load | 640 | 352 |
| Links that carry requests | 16 | 8 |

Idle sessions still need two probes a second, because a gateway of 0.3.0 breaks a session that is silent for 1 s. With 24 loops on each side, the idle count is 1,296 by arithmetic.
The CPU gain of these two changes alone was not measured.

## A retry that overtakes its original

In takeovers on separate machines, 8,000 to 15,000 first calls got 202. New requests pass held ones, so a retry could create the operation, and the held original then counted as a repeat.

| Option | Why not, or why |
| --- | --- |
| Queue a retry behind its original at the edge | The retry can arrive at another loop or edge. |
| Let every held call wait | Retries of payments in doubt would keep their connections for as long as the inquiries take, in the storm that lacks connections. |
| Let a call wait if it was delayed by 0.25 s and is older than its operation | Chosen. The age includes the wait for a TLS handshake, since those start newest first. It compares two wall clocks, and an error changes only a wait. |

Retries that were held beside their original now wait too, for about one acquirer call. The rule has a test in simulated time, and was not measured in a takeover at peak.
