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
