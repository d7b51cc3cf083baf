# Admission control

## Problem

Under overload, goodput should stay above 90% of capacity, the heaviest merchant should be refused
first, and small merchants should keep their latency. A refusal outside overload is a miss, and the
system has stalls that look like overload: a leader change holds intents for up to 1.5 s.

## Choice

With the stores as the bottleneck: [a window and a fair queue](#the-window-and-the-fair-queue) for
each loop and shard. With the gateway's CPU or the acquirers as the bottleneck: one per-merchant rate
limit. That limit first served for the stores too, and the sections up to the window describe it.

## The first design: a rate limit for everything

Its last commit is `dd5b35a`. The signal was the intent's latency above its recent minimum. The limit was
solved every 100 ms so that admissions equalled completions. The target delay rose as the limit fell, so
loops that shared a bottleneck reached the same limit without talking to each other.

Considered and not built: a cap on requests in flight (the acquirers' second dominates it, so it
reacts a second late), and the count of open shard calls (one dead shard would shed all of them).

## In simulation

`AdmissionControllerTest`: four loops, one FIFO bottleneck of 10,000/s, a 60 ms round trip, 40,000
Zipf merchants, refusals that cost nothing, no retries. Small merchants are those from rank 1,000.
Steady state over 20 s:

| Offered | Goodput | Intent p99 | Refused | Of which small merchants |
| --- | --- | --- | --- | --- |
| 0.9 x | 8,940/s | 62 ms | 0 | 0 |
| 1.2 x | 10,000/s | 136 ms | 40,728 | 0 |
| 2 x | 10,000/s | 167 ms | 199,943 | 609 |
| 3 x (small merchants alone exceed capacity) | 10,000/s | 181 ms | 400,746 | 40,691 |
| 0.5 x, and a flash sale of 1.5 x on one loop | 10,000/s | 109 ms | 200,132 | 0 |

A stall of 1.5 s at 0.3 x causes no refusal. The price of waiting a second before limiting is a p99
of 1.5 s while a 2 x overload begins.

Wrong guess: rate estimates with a memory of 1 s. One request then counts as 1/s, which is above the
fair share of a loop at 2 x, and small merchants had 4,451 refusals. A memory of 5 s gave 609.

## First runs with real processes

One 8-core virtual machine held both sites, the stand-ins and the load generator, with one gateway
and one store a site. These are single runs, and the generator was itself late by 1 to 3 s at p99.
It retries every refusal, so the offered rate was well above the nominal one.

| Gateway | New payments/s | Result |
| --- | --- | --- |
| 2 loops, Netty's default reads | 25,000 | 13,000 to 36,000 served a second |
| 2 loops, Netty's default reads | 50,000 | Collapse: seconds with none served, up to 358,000 unanswered a second |
| 1 loop, bounded reads | 20,000 | 8,500 to 17,600 served; the loop's capacity is about 15,000 |
| 1 loop, bounded reads | 36,000 | Mostly 6,400 to 10,300 served beside about 35,000 refusals; none unanswered |
| 1 loop, bounded reads | 30,000, 65% from one merchant | 2,800 to 13,500 served after one collapse at the onset. Small merchants on their own connections: 219 of 220 served, added latency p50 354 ms, p99 784 ms |

The simulation had missed the collapse. Netty reads up to 1 MiB from each connection in one loop
iteration, so the edge's probe timed out after 750 ms, the edge closed every connection, and all
requests came again. The handshake limit made it worse, because it counted timer periods, which
stretch with the iteration. Reads are now bounded to 512 KiB an iteration, and handshakes by time.
No run had a wrong answer or a false takeover.

## The gateway's CPU as the bottleneck

The later runs use the method of docs/performance.md: the node under test has a core of its own,
shared with busy loops to lower its capacity, and the generators and stand-ins have other cores. The
host was noisy. The same loop served between 5,100/s and 9,900/s within one run, so single runs show
collapses, but not differences of 10%.

At 2 x, with half the capacity from Zipf merchants and the rest from one merchant on 40 to 60
connections of its own:

| Version | Goodput | Refusals | Small merchants' added latency, p50 and p99 |
| --- | --- | --- | --- |
| 512 KiB an iteration (start) | 5,100/s, with a second of none when the edge closed every connection | 5,200/s | 7,900 and 12,300 ms |
| 3 ms time slice, round-robin; up to 60% of the reads refused | 6,700/s | 9,800/s | 910 and 1,700 ms |
| The same; connections with refusals last, their writes delayed by 50 ms; 20% refused (chosen) | 8,600/s | 2,900/s | 210 and 1,400 ms; on quiet connections 200 and 310 ms |
| Time slice only, no refusals (1.5 x) | 6,500 to 8,000/s | 0 | 12,000 to 14,000 and 13,000 to 19,000 ms; on quiet connections 210 and 290 ms |

The three parts of the third row were not measured separately.

- **Refusing the whole excess cannot work.** At 10,000/s the first version fell from 8,400 served to
  4,600 served and 23,000 refused a second, which makes a refusal a sixth of a payment. A profile gave
  a fifth, nearly all in Netty's HTTP/2 codec, TLS and the API key's hash. Merchants that retry every
  5 s add a fifth of all unserved payments to each second's load, so the refusals grow without bound.
  Only unread bytes are free. Rendering the 429 body once was kept, but is a small part of that cost.
- **Round-robin was a wrong guess.** It is fair to connections, and the heavy merchant had most of
  them. Refusals are what identifies its connections, which is why a fifth are still made.
- **The PING's round trip was not built.** A client controls it, and could make a gateway shed others.
  The loop already knows when it leaves input unread.
- **Short iterations cost socket writes.** With 80 backlogged connections nearly every response had a
  write of its own, 15% of the profile. A throttled connection now flushes every 50 ms.
- **The price is paid on shared connections.** With all merchants on the same connections, goodput
  held (9,000/s), but small merchants waited 7 s at p50. The first version had 7.6 s and half the
  goodput, although that run also drained the previous one's backlog.
- **A stopped generator leaves its backlog in the link proxy**, and the gateway serves it. Two early
  runs measured that by mistake; later ones wait until the gateway is idle.

## Health checks

The edge closed a gateway's connections after one check timed out. It now ignores that timeout if the
gateway has sent merchants any byte in the last 600 ms. A frozen or cut-off gateway fails the same check
as before, so the takeover gap is unchanged. Requiring two misses would have added 850 ms.

HAProxy had the same flaw in a worse form: its checks open a new TLS connection, which waited behind
every other handshake, and two misses closed all sessions of the site. Handshakes now start newest
first, and the shipped configuration tolerates slow checks.

## The store's CPU as the bottleneck

The simulation had a FIFO of constant capacity. A whole store on a quarter or a third of a core varies
between 1,000/s and 15,000/s, as compaction, the collector and the JIT take their turns. That found
four faults:

| Symptom | Cause | Fix |
| --- | --- | --- |
| A false takeover in each of the first three runs | The worker thread was runnable throughout, but one iteration read up to 1 MiB from each gateway and took over 0.8 s, which counts as a stalled disk. | One read of 64 KiB. Alone, it postponed the takeover but did not prevent it. |
| No refusal although intents took seconds | Commits came in bursts, and each tick between them counted as an empty queue. | The last delay stands for a second. |
| Goodput of zero, and payments failed as not sent | Intents were retransmitted after 0.7 s and written after their deadline. | No retransmission while earlier requests are being answered; at most 4,096 open intents a loop |
| The same for 100 s, in a 30-minute run with that fixed window | Below 2,000/s a full window takes longer than the deadline. No intent then commits in time, so there is no delay to measure. | The window shrinks until responses take a second. |

A drop in capacity by half also looked like a fixed delay, after which the capped samples hid every
queue. The detector now requires completions to keep falling, and subtracts at most 700 ms. Keeping the
limit in force after a detection was tried, and made two simulated cases worse.

A trace showed the limit jumping between 0 and 5,000/s from tick to tick, because it was solved from
one tick's arrivals and completions. Both are now averaged over three to four ticks.

After a pause of the store the limit fell to 0.2/s, and took 25 ticks to climb back with the store
idle. It now returns to the mean of the last 5 s as soon as the queue is short. In simulation that
restores goodput from 88% to above 90% in the following seconds. On real processes the gain was within
the noise: at 2 x, goodput was 86% of that run's capacity without it and 95% with it, and small merchants'
first attempts were refused in 9% and 14% of cases.

## The disk as the bottleneck

All nodes shared one capped disk. At 15 MiB/s the cluster served about 15,000/s, and at 16,000/s only the
heaviest merchant was limited. At 7 MiB/s, which suggests 7,000/s, an offered 14,000/s gave 4,900/s, in
seconds between 800 and 13,900. The leaders dropped the standby for the log replicas, which write to the
same disk. There was no takeover and no failed payment.

## 30 minutes at twice the capacity

| Bottleneck | Version | Result |
| --- | --- | --- |
| Gateway on half a core, 16,000/s | Time slices, rebalancing | No takeover. 8,100/s; the worst minute 5,800/s. 100/s of small merchants on their own connections: p50 188 ms, p99 573 ms, 0.3% refused |
| Store on a third of a core, 18,000/s | Fixed window | No takeover. 5,800/s, with the collapse above in minutes 3 and 4: 23,281 failed payments, 24,247 pending responses |
| The same for 4 minutes | Shrinking window | No takeover, no failed or pending payment. 11,200/s on another machine; small merchants p50 476 ms, p99 5.3 s |

## The window and the fair queue

A rate limit must estimate the capacity, and a starved store's varies from tick to tick. A window needs no
estimate: each commit starts the next request. A queue in front of it can then choose whose request that is.
The queue is before the decoder, so a refused request costs the same as under the rate limit.

The runs below are on an 8-core virtual machine, with the active store's worker thread in a cgroup with a
fifth of a core, 14,000 new payments/s, three quarters of them from one merchant, and unlimited retries.
Small merchants had their own generator. Each cell lists single runs on two machines.

| Store's queue | Goodput/s | Small merchants' added p50 | p99 |
| --- | --- | --- | --- |
| The rate limit (16,000/s and 24,000/s; the generators were short of CPU) | 7,600; 6,000 | 444; 289 ms | 1.6; 1.6 s |
| Window of 4,096, never shrunk | 7,100; 6,100 | 2.5; 2.8 s | 3.1; 3.3 s |
| Target 25 ms | 4,700; 4,300 | 261; 288 ms | 0.7; 4.4 s |
| Target 50 ms | 5,500; 4,700 | 336; 383 ms | 0.9; 5.8 s |
| Target 100 ms (chosen) | 7,700; 6,700 | 458; 475 ms | 0.7; 1.0 s |
| The same, and light merchants may exceed the window (first machine, new HTTP/2 codec) | 7,600; 8,100 | 416; 410 ms | 626; 563 ms |

The store was saturated in every row. With a short queue its batches are smaller, so the target buys goodput
with latency. That is also why the rate limit, which aimed at 30 to 90 ms, lost goodput.

Each of these failed in simulation, unless the row says otherwise:

| Tried | Result | Now |
| --- | --- | --- |
| A queue for each merchant, round-robin with new ones first (FQ-CoDel) | One of 16 or 96 windows sees too few of a merchant's requests to tell rank 100 from rank 10,000. On real processes 8 to 31% of small merchants' requests were refused. | A weight from the merchant's rate on the whole loop |
| Weights rounded to powers of two | At 2 x from all merchants, the level that waits included small merchants: p50 of 2 s | Levels 25% apart: p50 146 ms |
| Accepting a delay as fixed once shrinking by 40% leaves the latency unchanged | That is also what one window sees among others. It grew, the others then drew the same conclusion, and baselines rose to 270 ms on real processes. With a 240 ms delay, goodput was 67%. | Only a window at its minimum concludes that, and all windows drain together every 10 s |
| Growth by a factor | Windows at one bottleneck drifted apart, from 28 to 940 on real processes | Growth by the square root of the size |
| Leaving every window with room alone | At 1.2 x the windows that once had room kept it, and the others refused even small merchants | Only a window of the largest size is left alone |
| Restoring a fixed delay's window with 24 loops | The onset's 4 s of latency counted as fixed; goodput 69% | Above 1 s the window is cut to its use, and no delay is accepted |
| A memory of 20 s for the merchants' rates | 10% fewer refusals of small merchants at 2 x from all merchants | 5 s, unchanged |

## Still open

- The 30-minute runs, and the gateway rows of docs/performance.md, were not repeated on the final version.
- With a starved store, the limit oscillates and small merchants are refused. A store is more efficient
  with a long queue, and a target of 30 to 90 ms is below such a store's delay at half its capacity. An
  intent window that serves the lightest merchants first would protect them without any estimate.
- With the stores as the bottleneck, nothing bounds the CPU that refusals take: up to 106,000/s here.
- A cheaper HTTP/2 codec would let a saturated gateway refuse more, and so protect small merchants on
  shared connections.
- Rebalancing has a unit test only; no run restarted a gateway beside a saturated one. In a 60 s backlog
  its 30 s grace reset up to 2,200 unread requests a second, and 27 retries met "pending" for a reason
  that was not established.
- A cold sandbox that reaches 9,000/s within 12 s still refuses for several seconds.
- The hot path's cost was not compared. An admitted request gained a set entry and three counters, and
  each socket read two clock readings.
