# Admission control

[Credits](credits.md) have replaced these controllers.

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

The later runs use the method of earlier-figures.md: the node under test has a core of its own,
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
| Accepting a delay as fixed once shrinking by 40% leaves the latency unchanged | That is also what one window sees among others. It grew, the others then drew the same conclusion, and baselines rose to 270 ms on real processes. With a 240 ms delay, goodput was 67%. | Only a window at its minimum concludes that |
| Growth by a factor | Windows at one bottleneck drifted apart, from 28 to 940 on real processes | Growth by the square root of the size |
| Leaving every window with room alone | At 1.2 x the windows that once had room kept it, and the others refused even small merchants | Only a window of the largest size is left alone |
| Restoring a fixed delay's window with 24 loops | The onset's 4 s of latency counted as fixed; goodput 69% | Above 1 s the window is cut to its use, and no delay is accepted |
| A memory of 20 s for the merchants' rates | 10% fewer refusals of small merchants at 2 x from all merchants | 5 s, unchanged |

### Jitter

A run with a throttled disk showed intervals between 61 and 489 ms whatever the window's size. In simulation,
such a delay kept the windows small without ever bringing them to their minimum, so nothing recognized it.
The table has the goodput in percent, in the sixth 10 s after a stall, at half the capacity and at twice.

| Delay, redrawn every 250 ms | Shrink after one slow interval | After three | Also a target of at least 3 x the jitter (chosen) |
| --- | --- | --- | --- |
| 50 to 250 ms | 22, 13 | 100, 54 | 100, 100 |
| 80 to 160 ms | 44, 28 | 100, 47 | 100, 46 (74 to 89 before) |
| 100 to 500 ms | 30, 11 | 100, 44 | 98, 92 |

Adding twice the jitter to a target of 80 ms gave 95 in the second row, but each window then had its own
target, and small merchants were refused at 1.2 x. Leaving out the jitter that the window's own steps explain
brought refusals back in the third row.

### Unequal windows

With all merchants surging on real processes, 6 and 11% of small merchants' first attempts were refused,
although the fair share was far above their rates. A trace showed one loop's windows between 9 and 690.

- **Wrong guess: the minimum favors the window with more samples.** The mean latency, with a target of
  140 ms, left them between 42 and 700, and refused 11%.
- **The cause:** some shards of one store are always answered a little later, and a controller that
  integrates amplifies any constant offset. A full window now keeps three quarters of its loop's mean: 0.0 to 0.3%.
- A window that is held up never reaches its minimum, so at first a fixed delay caused lasting refusals. It now
  adopts the others' baseline.

All windows shrink together every 10 s so that a baseline that is too high comes down. The evidence for that is
weak: without it, simulated loops that joined an overload did not raise the latency, and a baseline from a vanished
delay fell just as far, while small merchants had about twice the refusals at 2 x (in a variant that also
differed in its signal). Shrinking to a half, in place of 70%, raised their p99 at 1.2 x from 230 to 330 ms.

### A cheaper codec

The new HTTP/2 codec made payments cheaper too, so a refusal still costs a fifth of one. With the gateway's loop
on 40% of a core, at twice its capacity, and all merchants on the same connections:

| Requests refused | Goodput/s | Refusals/s | Small merchants' added p50 |
| --- | --- | --- | --- |
| 20% | 5,500 | 1,400 | 9.3 s |
| 50% | 4,600 | 4,700 | 8.2 s |
| 80% | 3,100 | 12,700 | 5.3 s |

The payments that were never served are not in these medians. Even without retries, reading and refusing the
excess at 2 x leaves a goodput of (1 - 2c) / (1 - c), which is 75% at a cost c of a fifth. Queueing the excess
in the loop would only postpone that by the queue's 5 s, so it was not built. No share helps shared connections,
so the share is now a tenth.

### Cold starts

Every node of the sandbox was killed at 12,000/s and restarted 2 s later, on one 8-core machine; one run each.
With `dd5b35a` 214,000 payments were still unresolved 80 s later. With the window and the new codec all were
served by then, as goodput rose with the JIT from 8,000 to 35,000/s. On 12 machines with 36,000 retries/s, the
rate limit was still refusing 45 s after the restart in two of three runs, with idle gateways: it had been cut in the
cold burst and never rose above the demand. With the window the last refusal came after 24 to 27 s.

### On the final version

earlier-figures.md has the runs on `bf4be10`. Finding a capacity to compare with took three attempts:

| Reference | Result | Fault |
| --- | --- | --- |
| Store, closed loop, window never shrunk | 4,570, 4,385 and 4,856/s | Far below the 7,297, 7,652 and 8,162/s that the window served between these runs, at 9,140/s offered. A very long queue makes a store slower; the cause was not found. |
| Gateway, closed loop on 10 connections | 5,334, 5,896 and 5,344/s | The overload runs between them (4,812, 4,857 and 5,123/s) used 60 connections, and so more socket writes |
| Closed loops on the same connections as the overload (published) | Store 5,830 to 6,025/s, gateway 4,628 to 4,869/s | The store's loop refused 700 requests a second, and is below the 7,300 to 8,200/s above. Whether the load or a drift of the host explains that is not known. |

The 30-minute runs are on `0c18cc0`. In the gateway's, the heavy merchant had about 160,000 more unanswered requests
than unresolved payments, probably the resets of rebalancing. The others had none.

At 9,140/s, small merchants had no refusal, a p50 of 490 to 526 ms and a p99 of 773 to 860 ms.

## Replacements that lost

The goal was less code, and at three times the capacity 90% goodput with a p99 of 250 ms for small merchants.
The window and the rate limit stay. Only the edge's fair queue (`1640f28`) was kept from these attempts.

| Commit | Design |
| --- | --- |
| `b025517`, rebased as `588f51c` | **One limit:** no rate limit for a busy loop, and the window at edges too. While requests keep timing out, the target delay is 20 ms and the queue sheds early. |
| `9ad8cfd` | **Lower target:** today's code, with a target of 40 ms while the queue sheds |
| `bc60698`, `fdde641` | A baseline from synchronized probes; a simpler limit with a lower target in an overload. Their measurements were lost, and not repeated. |

A limit steered by a queue delay that the leader reports was not built.

### Against the first design's test limits

The window's tests had looser limits than those of `dd5b35a`. The table repeats that commit's scenarios.
Latency is the p99 in ms from admission to commit, which is all that a request waited under the rate limit.
In parentheses is the small merchants' p99 with their wait in the gateway, where that differs much.

| Scenario | Limit then | Window (kept) | One limit | Lower target | Tested now |
| --- | --- | --- | --- | --- | --- |
| Flash sale, 2 x | 130 | 180 | 107 | 119 | 200, small merchants |
| All merchants, 1.2 x | 200 | 228 (262) | 225 (242) | 228 (252) | 300, small merchants |
| 2 x | 200 | 232 (4,683) | 185 (809) | 259 (4,143) | 250 |
| 2 x, small merchants' share of refusals | 2% | 4.7% | 1.3% | 1.6% | 5% |
| 3 x | 200 | 185 (5,015) | 157 (975) | 214 (4,983) | As then |
| 2 x with a delay of 240 ms; after it | 500; 200 | 616; 285 | 504; 198 | 613; 289 | With a flash sale only |
| The same with a flash sale | | 502; 178 | 476; 119 | 516; 131 | 510; 200 |
| 2 x, commits every 150 ms; goodput | 600; 90% | 450 (4,395); 100% | 450 (2,257); 74% | 450 (4,571); 100% | As then |
| Capacity drops to a quarter | 300 | 196 (5,203) | 138 (1,254) | 155 (5,151) | As then |
| Refusals after a delay changes, three cases | 0 | 0 | 0 | 0 | As then |
| Refusals from 2 s after an overload | 0 | 24,001 | 0 | 24,042 | 0 from 10 s |

Of the 24,001, all but 345 had arrived earlier and timed out in the queue. No design meets all the old limits.

**Two of today's limits depend on the random sequence.** Commit 32bd762 added a draw for each intent, which changed the seeded arrivals of every
test. Without that draw, 3 x takes 214 ms against its limit of 200, and the flash sale with a delay 512 ms against 510. The other 37 cases
pass either way. So the 3 x test does not show that the window meets the old limit.

### Why they lost

By that table, one limit is the best. A scenario that no test had decided against it: a fixed delay that begins
during a flash sale of 2 x. Each cell has the goodput 30 s later, and then the share of requests that are
still refused 20 s after the load has fallen to 0.8 x.

| Added delay | Window | One limit | Lower target |
| --- | --- | --- | --- |
| 30 ms | 100%, 0 | 68%, 34% | 100%, 0 |
| 55 ms | 100%, 0 | 74%, 26% | 56%, 50% |
| 70 ms | 100%, 0 | 45%, 62% | 99%, 0 |
| 120 ms | 100%, 0 | 100%, 0 | 42%, 66% |

Both add the square root of the size while they shrink, which equalizes the loops and so spares small merchants.
But the size then settles above the minimum, where a fixed delay is detected. The small window causes refusals, and
the refusals keep the target low: **the overload sustains itself below capacity.** That is now a test.

Other variants of the window, in simulation:

| While the queue sheds | Gain | Cost |
| --- | --- | --- |
| Lower target, and twice the jitter in place of three times | Flash sale with a delay: 463 ms | Goodput 59% when commits come in bursts |
| Lower target, and the jitter estimate starts from 0 | Meets the old latency limits except at 1.2 x | Goodput 73% there |
| Newest request first within a level | Small merchants' p99 at 2 x falls from 4.7 to 3.5 s, and after the drop from 5.2 to 1.0 s | Restores no limit; not run on real processes |
| Shrinking after one slow interval | Small merchants' share of refusals 2.1% | 204 ms at 3 x |
| Twice the growth | 2.7% | Up to 60 ms more, and 543 ms after the drop |

### On real processes

The scripts are in `4d44cef`; the window's build is `67a51a3`. A sandbox with one gateway and one store a site ran on
8 cores of a shared 32-core Xeon. The bottleneck's worker threads shared one core with busy loops: 11 for the store,
3 for the gateway (5 behind an edge) and 4 for the edge. One merchant sent 83% of the load over HTTP/2, and a refusal
was retried twice. Each figure is one run's, over 10 s that began 11 s after the restriction. Other work ran at idle
priority or on other cores. Stolen time was at most 1.2% unless stated. Capacity was not measured separately.

| Bottleneck, connections | Offered/s | Goodput/s: window | One limit | Small merchants' added p99 ms: window | One limit |
| --- | --- | --- | --- | --- | --- |
| Store, separate | 7,500 | 4,255 | 4,824 | 1,183 | 883 |
| Store, shared | 10,000 | 4,964 | 4,504 | 1,279 | 1,226 |
| | 21,000 | 1,787 (3.3% stolen) | 2,567 | 11,231 | 3,905 |
| | 24,000 | 4,155 | 4,700 | 1,686 | 1,380 |
| Gateway, separate | 7,500 | 5,673 | 5,258 | 648 | 571 |
| | 21,000 | 4,879 | 5,831 | 1,406 | 909 |
| Gateway, shared | 21,000 | 4,412 (3.3% stolen) | 5,597 | 15,935 | 16,639 |
| Edge, separate | 5,000 | 5,004 | | 452 | |
| | 12,000 | 2,323 (12.6% stolen) | 3,670 | 9,063 | 6,683 |
| Gateway behind an edge | 5,000 | 4,241 | | 1,782 | |
| | 12,000 | 1,323 (12.6% stolen) | 2,118 | 2,713 | 15,615 |

One limit was ahead in most pairs, and neither came near 250 ms. Small merchants' first attempts that were not served,
window and then one limit: 15% and 2% at the store at 21,000/s, 50% for both on the gateway's shared connections,
1.5% and 0.1% at the edge, and 92% and 13% behind it. The window had 682 pending or failed responses in the first of
these. In the last it had 177, and one limit 20.

The lower target gained no latency at the store: 5,729/s and 1,247 ms at 10,000/s, and 4,594/s and 1,608 ms at 24,000/s.
At a gateway it has the window's rate limit, and served 6,888/s with 518 ms at 18,000/s, against one limit's 5,567/s with
823 ms. Runs therefore vary by as much as the designs differ.

Five earlier pairs shared their cores with a run of the whole test suite. Goodput/s and p99, window and then one limit:

| Disturbed run | Window | One limit |
| --- | --- | --- |
| Store, 7 busy loops, 12,000/s | 11,380; 0.7 s | 8,293; 1.0 s |
| Gateway, shared connections, 12,000/s | 5,311; 14 s | 6,183; 14 s |
| Store, 21,000/s | 7,698; 1.1 s | 7,880; 0.7 s |
| Gateway, 21,000/s | 5,444; 1.7 s | 5,877; 0.8 s |
| Through an edge, two pairs of two restrictions each | 1,218 to 2,481; 11 to 41 s | 818 to 3,397; 4 to 17 s |

### Over many seeds

One seed had hidden how much these scenarios vary. `9734477` has the scripts. Each cell is the range over seeds 21 to 40, and bold
type marks a limit that some seed misses. The last two designs were tuned mostly on seeds 1 to 20, and neither ran on real processes.

| Scenario | Limit | Window (kept) | Trend, `0edf3e7` | Drain, `d0d4a4c` |
| --- | --- | --- | --- | --- |
| Flash sale, 2 x | 130 | **178-183** | **178-192** | 100-109 |
| All merchants, 1.2 x | 200 | **234-337** | 181-186 | 160-170 |
| 2 x | 200 | **216-272** | 179-185 | 135-151 |
| 2 x, small merchants' share of refusals | 2% | **1.7-4.1** | **1.6-5.1** | **2.3-7.2** |
| 3 x | 200 | **185-231** | 177-184 | 139-151 |
| 2 x with a delay of 240 ms | 500 | **567-616** | 459-483 | 400-467 |
| After that delay | 200 | **231-312** | 178-183 | 118-129 |
| Flash sale with that delay, small merchants | 510 | **458-540** | **462-538** | 393-480 |
| Capacity drops to a quarter | 300 | **194-351** | 195-198 | **108-1,286** |
| Refusals from 2 s after an overload | 0 | **About 23,600** | **About 23,400** | 0 |
| Goodput of a flash sale, commits every 150 ms | 90% | 100 | 100 | **87-99** |
| Goodput 30 s after a delay of 30 to 120 ms begins in an overload | 97% | 99-100 | 99-100 | 100 |
| Refusals at 0.5 x with a delay of 100 to 500 ms | 0 | **Up to 12,205** | **Up to 43,406** | **Up to 83,633** |
| 2 x on 24 loops | No test | 236-418 | 202-209 | 1,180-3,543 |

The window misses seven of today's own limits on some of these 20 seeds: 3 x on 18, the flash sale with a delay on 14, the later shard on 12,
small merchants' p99 at 1.2 x on 11, the varying delay on 6, the delay that ends on 5, and the constant 240 ms on 4. Rarer misses are left out.
Those tests catch a change, but do not show that a limit holds.

**Trend: why the window misses the old latency limits.** A trace showed a plateau of 300 ms for seconds after an overload's start. The
jitter estimate had counted the queue's own rise and fall, and tripled it into the target. This design skips a change that continues
a trend, forgets the jitter above 1 s, and lets fast growth aim at three quarters of the target. It restores five limits with 18 more lines.
It was not kept, because it fails today's test of a flash sale with a delay, at 528 ms. Other constants gave that seed 538 to 2,395 ms,
so small merchants can wait for seconds. The likely cause, not traced, is that each window has its own jitter and so its own target.

| Other jitter estimates, on 3 to 20 seeds | Result |
| --- | --- |
| Only at a reversal, the smaller of the two changes | The old limits of latency but the flash sale's; 27,000 to 73,000 refusals with the varying delay |
| Today's, forgotten above 1 s | Restores 3 x; up to 2,971 ms on 24 loops |
| Trend, with a factor of 3.5 | Up to 264 ms in a flash sale of 5 x, and 6.6% of the refusals for small merchants |

**Drain: one limit without its flaw.** All limits shrink together every 10 s. If that lowers the latency by less than 5% during an overload, the
latency is a fixed delay, and becomes the baseline. The overload then no longer sustains itself. With the trend's jitter estimate, this
is the first design to meet the flash sale's limit and the other limits of steady overloads together. But with many loops or a low capacity the latency
reaches seconds. A version that adopted the latency after every drain did so too, so the baseline probably keeps rising where the
limits are too small for a drain to empty the queue. It is also no simpler than the window.

A queue delay that the leader reports was again not built. A simulation would give it the true delay, whereas a leader does not see the
wait in its sockets or in the gateway's loop, so only real runs can judge it.

## A saturated gateway behind an edge

The run in which 92% of small merchants' first attempts were not served suggested that the edge's memory budget refused them ahead of its fair queue.
That was one of four faults. `EdgeOverloadTest` shows the first two, and only real processes showed the others.

| Fault | Evidence | Fix |
| --- | --- | --- |
| The budget was shared among connections, and not among merchants | At 6 x, 29 to 38% of small merchants' responses were refusals, with 1, 12 or a connection for each request | The heaviest queued request yields first: none |
| After 250 ms of silence the edge moved its fair queue to the held requests, which go first and in arrival order | One pause of 550 ms in 37 s at 3 x: 46% refused, p99 11 s | The queue is held only in a new epoch or after 5 s: none, 1.6 s |
| A gateway read an edge's whole window in one iteration, and sent nothing meanwhile | Iterations above 250 ms. The gateway entered `OUTGOING` again and again, as it does when edges report it unreachable, and refused everything each time | One read of 64 KiB an iteration |
| The rate limit for a lagging loop fell to its minimum, because the edge replaces each refused request at once | Goodput down to 611/s | Behind edges it starts at a lag of 150 ms |

The real runs used `h/run.sh` of `9734477`: one edge, one gateway loop that shared a core with nine busy loops, and 4,200 new payments/s, five sixths from one merchant on
connections of its own. **Other work kept the whole machine busy,** so they show collapses, and no capacity. Goodput is the mean of the 26 restricted seconds, and the
small merchants' figures cover 10 s of them. Each entry is one run's.

| Version | Goodput/s | Small merchants' first attempts not served | Their added p99 | Changes to `OUTGOING` |
| --- | --- | --- | --- | --- |
| Before | 2,320; 2,702; a false takeover | 11.5%; 12.0% | 16.4; 15.5 s | 39; 36; 20 |
| The first two fixes | 1,762 | 46.7% | 17.0 s | 36 |
| And bounded reads | 1,612 | 0 | 1.0 s | 0 |
| All four | 1,999; 1,806; 2,195 | 0; 0; 0 | 2.0; 2.0; 1.6 s | 5; 1; 1 |

The first two fixes alone did not help here: the gateway refused between its iterations, and what arrived then was held. Goodput is a fifth lower
with all four, perhaps because the batches are smaller. Below saturation they cost nothing measurable. At 60,000/s through the edges, multiplexed, for 15 s after 40 s of warm-up, 2bb7b6b
and 0886181 alternated on a quiet 32-core machine. Their p99 was 201, 188 and 190 ms against 193, 190 and 188, and the active gateways used 97 to 101 µs in both. At most 0.7% was stolen.

## Against 0.1.0

`3b37ef9` (branch `experiment/overload-disk`) has the scripts, on the product of `5c60b48`. Up to three sandboxes had 10 or 11 cores each of an otherwise idle
32-core AMD EPYC, with at most 0.3% stolen. 18,000 payments/s were offered, and a refusal was retried twice. The releases alternated three times. The store's worker
shared its core with nine busy loops, and the gateway's or the edge's with three.

| Bottleneck, connections | Goodput/s: 7dee7a3 | 5c60b48 | Small merchants' added p99 ms: 7dee7a3 | 5c60b48 |
| --- | --- | --- | --- | --- |
| Disk, shared | 5,796; 5,826; 5,872 | 5,814; 5,875; 5,989 | 610; 509; 763 | 686; 538; 1,160 |
| Store, shared | 5,811; 7,570; 7,698 | 5,563; 6,528; 5,727 | 1,052; 1,016; 786 | 1,153; 1,106; 1,024 |
| Gateway, shared | 5,442; 6,223; 6,629 | 5,817; 6,702; 5,513 | 15,903; 15,743; 15,855 | 16,431; 16,023; 16,311 |
| Gateway, separate | 4,085; 5,367; 5,716 | 5,246; 5,629; 4,775 | 5,119; 718; 641 | 965; 644; 716 |
| Disk behind an edge | | 5,336; 5,256; 5,285 | | 616; 1,321; 568 |
| Gateway behind an edge | | 7,410; 8,564; 8,122 | | 1,277; 1,084; 1,024 |
| Edge, separate | | 6,642; 6,677; 5,708 | | 5,427; 5,691; 7,891 |

**This release is no better under overload.** With a starved store its goodput was lower in all three pairs; its runs had the third sandbox beside them.
On the gateway's shared connections, 5 to 39% of small merchants' first attempts were unserved at 7dee7a3, and 20 to 35% now.

Two early runs had capped the active store's whole disk at 3 MB/s. Throughput swung between 900 and 15,000/s as background writes came and went, and one stall
caused a takeover to the uncapped site. Here a preloaded library delays only the journals' `fdatasync`, at both sites, as 1.1 MB/s would. That is kinder than a real
disk, which compaction shares. Unthrottled, a payment took 174 bytes, or 181 through an edge, so the capacity was 6,300 or 6,070/s.

## Still open

- An edge whose own CPU is saturated does not protect small merchants.
- A session that restarts after 600 ms of silence repeats its attempts ahead of the fair queue. In simulation, one such pause gives small merchants a p99
  of 6.6 s, and a pause of 800 ms every 3 s leaves 39% of their requests refused or waiting.
- The limits of `dd5b35a` are not restored. The trend and the drain each come close, and neither was run through a takeover.
- A saturated gateway cannot protect merchants that share a connection with a heavy one.
- With the stores as the bottleneck, unlimited retries eventually saturate the gateway too: at 77,000 refusals a
  second, small merchants on shared connections had a p50 of 1.2 s.
- Between 80 and 160 ms of varying extra delay, an overload's goodput is 46 to 89% in simulation. A constant 120 ms
  takes 15 s to recognize during an overload, with goodput down to a third.
- With the disk as the bottleneck behind an edge, 56 to 102 responses in 10 s were pending or failed. The cause is not established.
- An idempotency key is hashed twice, once to find its queue. That cost was not measured by itself.
- Rebalancing has a unit test only; no run restarted a gateway beside a saturated one. In a 60 s backlog
  its 30 s grace reset up to 2,200 unread requests a second, and 27 retries met "pending" for a reason
  that was not established.
