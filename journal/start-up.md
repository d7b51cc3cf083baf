# Starting a process, and the whole cluster

## Problem

In one [audit](independent-audit.md) run, refusals lasted 41 s after a power loss everywhere. Every
command also cost 1 to 3 s, and each test with a real cluster starts 17 JVMs. The guess was class loading.

## Where a start goes

A profile of a sandbox's start on one 8-core virtual machine, as the mean over its processes. They
compete for the cores, so each figure is higher than for a process alone.

| | CPU, ms |
| --- | --- |
| The first 22 s of a process | 7,900 |
| The main thread | 3,000 |
| of which building the command line | 600 |
| of which reading the configuration | 490 |
| of which the TLS contexts | 390 |
| The JIT compiler | 1,600 |
| Loading classes, on all threads | 1,060 |

Class loading is 13%, so the guess was wrong. The command line built all 20 subcommands for every
start, and now builds the one that is named.

## A class data archive

The archive held the 8,158 classes that a sandbox and its commands load, linked ahead of time. One run each,
on the same machine:

| | `dev up`, s | CPU of its 17 processes, s | `--version`, s | To build |
| --- | --- | --- | --- | --- |
| No archive | 18.5 and 21.2 | 102 and 110 | 0.65 | |
| Classes | 17.0 | 86 | 1.1 | 10 s, 76 MB |
| Classes and lambdas | 18.0 | 95 | 1.1 | 17 s, 80 MB |

It saves about a sixth of a start, slows the shortest commands, is valid for only one build of the JDK, and
needs a training run in every build. It was not adopted.

## Every process killed at 12,000/s

Twelve virtual machines joined by tunnels, with 60 ms between the sites: two 8-core gateways at the active
site and three 4-core stores at each, 12 shards and 40,000 merchants. Every node got `SIGKILL` at the same time and
was started 2 s later. Unlike a power loss, that keeps the page cache and resets connections. Commit `031ea8f`,
one run each. Times are seconds from the kill.

| JVM options of gateways and stores | A store's ports open | First approvals | Refusals end |
| --- | --- | --- | --- |
| Default | 5.7 | 9 | 13 |
| No `AlwaysPreTouch` | 5.4 | 11 | 18 |
| As many pre-touching threads as cores | 7.7 | 11 | 22 |
| First compiler only | 6.6 | 9 | 14 |

No option beat the default. Touching an 8 GB heap takes 2.2 s by itself, but without it the page faults
come under load. Earlier runs on similar machines needed 20 to 28 s. The difference is the backlog, which cold gateways now
serve at up to 75,000 payments a second. The likely cause is the cheaper HTTP/2 codec, but the earlier commit was not run here.

With a retry storm of 36,000/s from the kill on, the same cluster reproduced the audit's finding three times
out of three. First approvals came after 9 to 10 s, and the median added latency was under 260 ms again after 17 to 25 s.
But 45 s after the kill the gateways still refused 0, 1,900 and 10,000 requests a second. So the long tail is not
start-up: [admission control](admission-control.md) lowered its limit during the cold burst, and was slow to raise it.

With the shard queues that replaced that limit (commit `c3a3c72`, new machines of the same sizes), the same three
restarts under the storm gave first approvals after 10 to 11 s, and the last refusal after 26, 24 and 27 s.

Gateways and stores have since begun to initialize all their classes at the start, which these runs do not include.

## The test suite

`.ci/run` took 27 minutes on a 32-core virtual machine, and takes 18 at `0c18cc0`, with more tests. One run each.

| Change | Effect |
| --- | --- |
| Simulated tests run concurrently, and a planted bug's search stops at the first find. `findAny` had let every thread search on until it found a failure of its own. | Their module: 205 s to 47 s |
| Four modules build at once. The simulator finishes before the real clusters start. | With the above, everything before `cli`: 7.6 to 3.4 minutes |
| Five clusters at once, and not four, with the sequential classes first | `cli`: 19.8 to 14.9 minutes |

Five clusters leave each 6.4 cores. As a check, the 19 tests of `TakeoverIT`, `StrayAuthorizationIT` and
`AcquirerFailureIT` ran once on 6 cores, and passed. Forking each module's tests was rejected: fixtures in
different JVMs could pick the same free port.

## Power loss everywhere: the last refusal

18 or 19 virtual machines as in [separate-machines.md](separate-machines.md), 12 shards, 12,000 payments/s and 36,000
retries/s. Every machine of the three locations lost power, and its processes were started 2 s later. On `7dee7a3` these
machines gave the last refusal after 20 s. Times are seconds from the loss, in one run with a journal of about 260 MB:

| Until | Step |
| --- | --- |
| 2.3 | The processes are started |
| 2.9 | The JVM touches its heap: 0.4 to 0.6 s, but 4 to 10 s on a virtual machine that had returned its free memory to the host |
| 5.5 | Classes, configuration, TLS and metrics, on one core. Gateways open their ports at 6.4. |
| 7.5 | Journal recovery from an empty page cache, 1.3 s, and the shards' databases, 0.7 s |
| 8.7 | Peers find each other: one that had never answered was probed once a second |
| 9.4 | The witnesses wait until a store has been healthy for 1.5 s |
| 10.3 | Elections, which wait for the standby's seals (R6) |
| 11 | First approvals |
| 16 | 503s for requests that the gateways had held for 5 s. They release held requests slowly. |
| 20 | 429s for the flash-sale merchant, while cold gateways serve the backlog. Both optimizing compiler threads are busy throughout. |

Half of the time was therefore refusals after service had resumed. One run for each row, read from the generator's line
for each second. The journal grew to its full 512 MB during the first rows. From the fourth row on, each also has the
changes marked as kept above it, unless it says otherwise.

| Change | First approvals | Last refusal | Kept |
| --- | --- | --- | --- |
| None | 11 | 20 | |
| An ahead-of-time cache from a training run under load. Ports open 1.4 s sooner. | 10 | 18 | No: it needs a training run for each build and JDK |
| Libraries load in parallel and the journal is prefetched; no wait for a steady store. Stores open their ports after 4.4 s with twice the journal, from 5.2 s. | 10 | Over 21 | Yes |
| Peers are probed every 200 ms; nothing is held before the merchants are loaded | 10 | 21 | Yes |
| Six compiler threads in gateways | 11 | 19 | No |
| The same, and the standby's warm-up while the gateway waits | 10 | 19 | No |
| Only the first compiler | 9 | Over 39: it never catches up | No |
| No heap pre-touch, earlier profiling limits, and that warm-up | 11 | 18 | No |
| Six worker loops in gateways | 11 | 20 | No |
| No rate limit for the gateway's own backlog, but requests are held | 11 | 21 | No |
| No rate limit for that backlog | 11 | 11 | Yes, for 20 s after refusing for lack of merchants |

The guess was that a faster start would do it. The start-up changes together gained about a second, within the noise, and the
JIT options nothing. The last row ends the refusals, but **does not make the backlog drain sooner**: the median latency
is normal again after about 20 s with and without it. It shows that those refusals bought nothing. For these 20 s, small
merchants lose the protection that the limit gives them on connections of their own.

Three losses on `cd3b3f0`, 55 s apart, timed from the history: first approvals after 10.1, 11.0 and 11.0 s, and the last
refusal of the restart after 10.4, 11.2 and 11.0 s. In the first run, 36 storm retries on new connections reached the standby 34 and
53 s after the loss, and were refused. The likely cause is that the example HAProxy file takes one late readiness check of
a busy site for a failure.
