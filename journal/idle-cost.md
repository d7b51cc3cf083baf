# An idle cluster, and its start

## Problem

An idle sandbox used 2.6 to 3.6 cores, against a target of 0.5. Its profiles are flat: each of tens of thousands of wake-ups a second
costs 50 to 150 µs on cold caches. So the number of wake-ups and messages is what counts.

## Changes

| Change | Why |
| --- | --- |
| Fewer loops ([polling-periods.md](polling-periods.md)) | Every loop has its own timers, links and acquirer echoes |
| Timers run at multiples of their period | A loop's timers share a wake-up, and their messages a write. On one machine the nodes' messages also reach the link proxy together, which a real network does not need |
| One ping a second while frames arrive, or none is sent | Each node pinged every peer five times a second |
| The simulators' response queue has a timer only while it has responses | It ticked every 5 ms on each loop |
| Readiness checks run on platform threads | Each wake-up of a virtual thread also woke its scheduler |
| Shenandoah's control threads sleep for 20 to 80 ms | They woke every 10 ms |

A link in use that falls silent is still found after 600 ms. A cut between two idle nodes, or of only one direction, now takes up to
1.5 s. That only starts the search for a new connection: no lease, election or takeover reads it.

The changes were not timed one by one on a quiet machine. On a busy one, the pings' change took the control loops of a light
sandbox from about 590 to 400 millicores.

## Result

`lantern dev up` with its defaults on an otherwise idle 32-core virtual machine, for 8 s from a minute after the start. One run each, in
millicores. d64fd3e2 also has the edges' rarer probes, and log replicas in every set.

| Commit | Edges | Gateways | Stores | Log replicas | Witnesses | Link proxy, simulators | Total |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 98ff4219 | 243 | 809 | 494 | 71 | 283 | 719 | 2,619 |
| d64fd3e2, with the experiment's switches | 67 | 435 | 459 | 83 | 158 | 300 | 1,502 |

The target is missed. About 430 of the 1,502 were the optimizing compilers, which still compile the timers' code then. The rest is spread over
health reports every 100 ms, heartbeats of 13 shards to five followers, webhook polls, acquirer echoes, and the gateways' 20 ms ticks.
Longer periods for the first two would slow failure detection. One heartbeat for each pair of nodes is the next step.

## The start

A light sandbox took 108 CPU-seconds to start, before and after. The first compiler has 23% of that, loading and linking classes 16%, and
nothing of Lantern's own over 4%. Two small savings only paid for new code: `dev up` runs without the optimizing compiler (4%), and Netty's
in-memory key store derives its key with one iteration (3%). A class data archive was rejected [earlier](start-up.md#a-class-data-archive).

With the default JVM options, the release took 348, 482 and 473 CPU-seconds, and d64fd3e2 558, 397 and 500. The 558 were the first run on a
new virtual machine, and the host disturbed the last two pairs, so these show neither a gain nor a loss.

## Resident heaps

`-XX:InitialRAMPercentage=100` sets no minimum. In a small test, G1 shrank such a heap from 512 to 40 MB at a full collection, and kept it with
`-XX:MaxHeapFreeRatio=100`. Shenandoah and the serial collector kept it either way. Every role now has that option, and witnesses touch their
heap at the start too. A light sandbox overrides both.
