# Throughput and latency on one machine

The tag `baseline` is commit 26e7077c7c855bb230a3671e4962d8d1b3c3efda, the first complete version.
The benchmark that later commits keep is `bin/lantern bench throughput`.

## Problem

The goal is 120,000 payments/s on 32 cores, which allows 267 µs of CPU a payment for both sites and
all stand-ins, with p99 added latency at most 145 ms. The first version used 350 to 360 µs at
60,000/s, with p50 254 ms and p99 490 ms.

## First round

These are single 12-second samples on a development machine that other work shared, with up to 16% of
its CPU time stolen by the host. They chose the direction; they are not benchmark results.

| Change, at 60,000/s | CPU µs a payment | p50 ms | p99 ms | Gateway pauses |
| --- | --- | --- | --- | --- |
| First version: G1, 5 gateway and 4 store workers | 359 | 254 | 490 | 42 ms mean, 146 ms worst |
| Paced loops and shared connections, ZGC | 389 | 270 to 2,350 | over 1,000 | 2 ms |
| The same with generational Shenandoah, 4 GiB, huge pages | 344 | 200 to 260 | 410 to 720 | 4 ms |
| The same with data on tmpfs | 341 | 210 to 290 | 290 to 540 | 4 ms |
| Shenandoah, 2 GiB touched at start | 362 | 171 to 199 | 230 to 330 | 2 ms |
| The same with 4 gateway and 2 store workers (chosen) | 303 | 163 to 179 | 225 to 350 | 2 ms |

| At 12,000/s | CPU µs a payment | p50 ms | p99 ms |
| --- | --- | --- | --- |
| 5 and 4 workers, paced | 1,259 | 139 | 153 to 186 |
| 2 and 1 workers, paced | 868 | 141 | 151 to 174 |
| 2 and 1 workers, not paced | 839 | 139 | 161 to 188 |

### What was learned

- **G1's pauses were the largest part of the tail.** Every payment lives for about a second, so each
  young collection copies all that are in flight. A pause goal cannot help with that.
- **ZGC was a wrong guess.** It lost throughput here; it has no compressed pointers and got no huge
  pages.
- **The disk was a wrong guess too.** tmpfs changed nothing.
- **Wake-ups are the fixed cost.** At 12,000/s the cluster uses 10 to 15 cores, because a loop that
  wakes for three messages costs about 250 µs on this virtual machine, with cold caches. Fewer loops
  are therefore cheaper. A payment crosses about 27 thread boundaries, counting the link proxy's, which
  accounts for most of the 14 ms that remain above the 120 ms floor even at 4,000/s.
- **Pacing gained less than estimated.** The estimate was 60 to 80 µs a payment from sharing socket
  writes. At 12,000/s it changed CPU by nothing measurable and p99 by about 15 ms. Its effect alone at
  60,000/s is unknown: the three runs meant to isolate it, huge pages and a 2 ms period all collapsed
  to 44,000 to 55,000/s. They had host steal of 0 to 16%, a heap that was not touched at start, and
  the JIT flags that the takeover needs (takeover-gap.md), so no single cause is established.
- **References made poor hash keys.** Their low bits are the shard number, so one shard's map of open
  operations degenerated into trees, about 8% of a store's profile. The key is now rotated. The gain
  was not measured by itself.
- **After that the profile is flat.** No class of ours has over 3% of a gateway. TLS and its socket
  calls have about 20%, and the collector 8%.

## Second round

These are single 20-second runs on the same shared machine, with under 2% of its time stolen.

### The machine

| Operation, while a cluster runs at 12,000/s | Mean | p99 |
| --- | --- | --- |
| Waking a thread | 190 µs | 1.4 ms |
| `fdatasync` after appending 3 KB | 3.5 ms | 11.5 ms |
| `fdatasync` after overwriting 3 KB | 1.6 ms | 6.9 ms |
| The same write with `O_DIRECT` and `O_DSYNC` | 1.3 ms | 4.9 ms |

The host took about 20% of the CPU time during these four. A lookup of an open operation in a
`LinkedHashMap`, five dependent loads, took about 4.5 µs in a profile at 12,000/s. So a cache miss
costs nearly a microsecond here, and a loop that has just woken runs several times slower than a
busy one.

### Latency at 12,000/s

| Change | p50 ms | p99 ms | CPU µs a payment |
| --- | --- | --- | --- |
| With local batching and preallocated segments, below | 143.2 | 157.6 | 1,357 |
| Each busy thread pinned to its own core | 141.8 | 162.0 | 1,256 |
| Not pinned, with the JIT's default speculation | 142.4 | 164.9 | 1,281 |
| The same without pacing (chosen below 50% utilization) | 133.8 | 148.7 | 1,404 |

- **Pacing was the largest part of the latency**, 9 ms, although the first round had found none in
  its noise. Cold loops reach 40% utilization at this rate, so they were paced almost fully. A node's
  loop is now paced only above 50%.
- **Pinning was a wrong guess.** Threads waited in run queues for up to 280 µs a wake-up while a third
  of the machine was idle, but pinning them changed nothing.

### CPU at high rates

| Rate | Change | CPU µs a payment | p50 ms | p99 ms |
| --- | --- | --- | --- | --- |
| 80,000/s | Pacing above 50% only | 260 | 191 | 383 |
| 120,000/s | Cheaper stand-ins ([stand-in-cost.md](stand-in-cost.md)), direct links, 6 gateway workers, 4 GiB heaps | 207 | 407 | 1,526 |
| 100,000/s | The same with two concurrent collector threads a process, in place of eight | 223 | 165 | 388 |
| 100,000/s | The same without JIT speculation, as shipped | 242 | 162 | 364 |
| 40,000/s | As two rows above | 482 | 132 | 144 |

The first two rows ran under a profiler, and the second refused 5% of its requests.

- **The takeover's JIT flags cost 8% of the CPU** at peak and no latency. They stay.
- **The earlier collapses were cold JVMs.** A ramp to 90,000/s in 30 s outran the compilers: at 500/s,
  in its second second, p50 was already 690 ms, and retries then kept the cluster saturated. High rates
  need a ramp of a minute.
- **Bursts set the p99 near capacity.** The generator sends 1.5 times the base rate for 200 ms every
  5 s, so 100,000/s queues for what exceeds about 130,000/s.
- **A gateway allocates about 21 KB a payment**, from over a hundred sites, none above 5%.

### Changes to the product

| Change | Reason |
| --- | --- |
| Local batching: the leader's own fsync and the appends within its site run every 8 ms | They have 60 ms of slack. Site a's writer threads woke 4,500 times a second in place of site b's 11,600, for the same entries. |
| A growing journal fills its next segment with zeros in the background | Segments were recycled only once 16 existed, which takes four minutes at 12,000/s and never happens on a log replica. Until then every fsync appended. |
| `SequenceMap` for work in flight | Hash maps of requests, calls and open operations were 7% of a gateway and 8% of a store. |
| The scan for stream timeouts is skipped while no stream buffers bytes | It visited every payment in flight twice a second. |

### At 120,000/s

| Configuration, with direct links and 16 connections | Refused requests | p50 ms | p99 ms | CPU µs |
| --- | --- | --- | --- | --- |
| 6 gateway and 2 store workers (chosen) | 0 | 190 | 448 | 203 |
| 5 gateway workers, pacing up to 3 ms | 0 | 196 | 512 | 193 |
| 6 gateway and 4 store workers; 4% of the CPU stolen | 673,784 | 782 | 8,557 | 211 |

More store workers were the obvious remedy, since site a's two ran at 81%. With four, they waited in
run queues as long as they ran. The first five-minute run of the chosen configuration, after a
warm-up of 70 s, failed. Builds shared the machine, it fell behind at the end of the ramp, and retries
kept it overloaded for 130 s: 2.4 million requests were refused, 3.2 million went unanswered and
58,627 payments stayed unresolved. No response was invalid. It recovered by itself, and the last 170 s
had no refusal and a p99 near 270 ms.

With a warm-up of 150 s, commit 8f2c0cf served all 36 million payments, and refused 0.8% of the requests
first. A single 20-second sample had shown a p99 of 144 ms at 40,000/s; three 60-second runs on another
host gave 156 to 165 ms, so that rate is not the headline.

Writing the blank segment in 256 KiB pieces made the kernel count 250 KB as written for each 3 KB
fsync, although the device received 7 KB. The benchmark's disk figure showed it. It is now written a
page at a time.

### Against the baseline

`bin/lantern bench throughput --duration 30` at 12,000/s, alternating on a 32-core machine that ran
nothing else. No run refused a request, and the ledger checks passed.

| Commit | p50 ms | p99 ms | p99.9 ms | CPU µs a payment |
| --- | --- | --- | --- | --- |
| `baseline` | 143.6, 134.7, 135.2 | 179.3, 182.7, 211.7 | 195.7, 209.9, 263.7 | 1,405, 1,451, 1,460 |
| 8f2c0cf | 128.3, 127.8, 128.0 | 152.3, 134.3, 135.8 | 168.1, 137.9, 142.5 | 1,336, 1,330, 1,335 |

The stores' directories grew by 430 bytes a payment a replica in place of about 340, probably by the
preallocated segment, which is a fixed size. Over five minutes at 120,000/s they grew by 130.

### The cost of the copy

Site a ran on three cores of an 8-core machine, and everything else on the other five. The rate rose by
667/s each second, and capacity is the best five-second mean before the refusals.

| Standby | Capacity in four ramps | Median |
| --- | --- | --- |
| 60 ms away | 21,647, 20,737, 26,353, 20,408 | 21,200/s |
| Retired | 22,431, 21,822, 22,338, 22,000 | 22,200/s |
| No delay | 22,552, 23,469, 21,233, 23,377 | 23,000/s |

[A later measurement](replica-cost.md#the-cost-of-the-copy) alternated the three under one continuous load.

## Third round

One sandbox stayed under load while a script switched a variant every 10 s, or gave each of four gateways
other options. Figures are the medians of 8 s of per-second p50 and p99, in ms. The host took 0 to 22% of
the CPU time, **which moved p99 more than any variant did**: the same build gave 138 and 167 at 50,000/s with
1% stolen, and 284 and 506 with 22%. Only samples with at most 3% are quoted.

### Where the time goes

A throwaway build put the time of sending into every peer message.

| Stage, mean and p99 in ms | Start of the round, 60,000/s | Midway, 110,000/s | End, 120,000/s |
| --- | --- | --- | --- |
| Gateway to leader | 2.1, 11.4 | 5.4, 34.8 | 1.5, 7.8 |
| Proposal to commit, floor 60 | 67.3, 79.6 | 73.6, 101.4 | 65.0, 71.9 |
| Of that, a standby's append to acknowledgement | 1.8, 7.1 | 2.5, 10.9 | 1.0, 4.5 |
| Of that, its write and fsync | 0.6, 3.5 | 0.9, 5.2 | 0.5, 2.7 |
| Leader to gateway | 2.5, 13.5 | 6.5, 28.8 | 1.9, 11.7 |
| Whole payment, at the gateway | 145, 177 | 172, 231 | 138, 161 |

The disk was never the cause. Messages waited for the receiving loop's current iteration, and followers applied
committed entries before they started the fsync of new ones. [replica-cost.md](replica-cost.md) and
[storage-engine.md](storage-engine.md) have the stores' changes, which were most of the gain.

### Changes

| Change | Effect |
| --- | --- |
| The merchant API uses the connectors' HTTP/2 layer, with a server's validation and flood limits | Writing, flushing and decoding fell from about 21% of a gateway's profile to 11%. The two profiles were at different rates; two gateways side by side differed by 5%, with uneven connections. |
| A payment drops its request's headers and its attempt's messages while the acquirer works | About 15 fewer live objects a payment. Not measured by itself. |
| Gateway heaps of 10 to 12 GiB in place of 6 | Marking or evacuation ran 40% of the time, and now 3%: with 7 s between cycles nearly every region is all garbage, and Shenandoah skips evacuation. With the row above and sliced follower apply, 120,000/s went from 190 and 434 to 139 and 158. |
| Replicas compact at different times | All 24 reached their trigger together after 150 s: 4 cores for 15 s, p99 804 and refusals. Afterwards no sample showed over 0.7 cores. |
| A multiple of the loop count as `--connections` | The earlier 16 became 18 on 12 loops, so half of the loops had twice the load. That was an error in the earlier method. |
| The generator's scan for timeouts stops at the first young request | It visited every open request every 5 s. Not measured by itself. |

### Rejected

| Option | Result |
| --- | --- |
| Each busy loop pinned to its own core (commit b8c6dc1) | Gateway loops waited in run queues for 30 to 80% of their running time while a quarter of the cores were idle. Pinning took one sample at 110,000/s from 171 and 350 to 145 and 193. On the final build four alternating pairs gave a p99 of 157 to 206 unpinned and 167 to 258 pinned. |
| Spinning in place of a paced loop's sleep | At 60,000/s, 139 and 160 against 141 and 174, for 4.5 more cores. No gain at 110,000/s. |
| `SCHED_IDLE` for collector, compaction and compiler threads | No gain at 60,000/s. At 110,000/s it starved the generator's history writer. |
| A connection for each pair of loops, without the relay | Within 2 ms at 50,000/s and 120,000/s. |
| No pacing, or a period of 0.3 to 2 ms | Within the noise. |
| 4 store workers; 8 gateway workers | 190 and 390, and 174 and 327, at 110,000/s, against 167 and 297. More loops wait longer for a core. |
| `-XX:PerMethodTrapLimit=1` | A limit of 0 also disables intrinsics, and 1 saves 13% in a shard benchmark. Every process then recompiled for over 10 s after a takeover ([takeover-gap.md](takeover-gap.md)). |
| Huge pages for `malloc`; less inlining | No change in a store's CPU time. |

A comparison of four gateways' JVM options seemed to show 22% for speculation and 12% for a collector without
barriers. It was void, because the gateways had four or five connections each.

### The final commit against the baseline

`bin/lantern bench throughput --duration 30` at 12,000/s, alternating on a 32-core machine that ran nothing
else. No run refused a request, and the ledger checks passed.

| Commit | p50 ms | p99 ms | p99.9 ms | CPU µs a payment | Wait for the host, s |
| --- | --- | --- | --- | --- | --- |
| `baseline` | 139.3, 134.0, 136.1 | 221.3, 228.9, 223.1 | 270.3, 271.5, 267.9 | 1,474, 1,446, 1,467 | 15, 3, 8 |
| 0c18cc0 | 128.2, 126.9, 126.9 | 135.0, 131.8, 131.8 | 138.7, 134.6, 134.6 | 1,306, 1,191, 1,206 | 40, 1, 2 |

Part of the gain at p99 is the generator's: its own lag at p99 was 52 to 63 ms at `baseline`, and is 1 ms now. The stores
write more, 1,278 to 1,355 bytes a payment a replica against 983 to 1,129.

### The final commit at high rates

earlier-figures.md has the six runs of 0c18cc0, on a machine that ran nothing else; its virtual CPUs waited 1 to 3 s
for the host in five of them, and 39 s in the sixth. From 90,000/s on they had refusals and a maximum of 2.6 to 4.4 s, with a
quarter or more of the cores idle. That is worse than the 8-second samples above, which had no refusal and predate
the last change to admission control (bf4be10). The gateways also took 68 µs a payment there, against about 60.

The sampled seconds with a high p99 are multiples of ten, which follow a burst. A likely cause is that a burst to
1.5 times the rate starts admission control, which then holds and refuses the flash-sale merchant for longer than the
burst lasts. **That was not established**: the kind of refusal was not recorded. The same commit on the
development machine, whose gateways took 59 µs a payment, refused nothing in 120 s, with a p50 of 168 ms and a p99 of 323 ms.
So bursts that exceed a slower machine's gateway loops explain it better than bf4be10 does. Six loops were not tried there.

## Not tried

Flat buffers in place of Protocol Buffers objects for payments in flight, and a request path that allocates
almost nothing. A gateway's profile is flat, and its 25 KB a payment evict the caches.
