# CPU shares in the integration tests

## Problem

Tests with real processes failed now and then although no node had stalled. In CI, one takeover had no timely second. On a busy machine,
a generator recorded nothing for 5 s, and a command's 5 s pings of four healthy gateways all timed out.

## Cause

The sandbox starts each node in a session of its own. With `kernel.sched_autogroup_enabled`, Linux divides CPU time between sessions
before it divides it between threads. While two other tests each start 19 JVMs, the one session that holds every test's
generator, commands and browser has a share of less than one core. This is inferred from the setting and from which
processes stalled. The failure in CI was never reproduced.

## Options

| Option | Why not, or why |
| --- | --- |
| Longer limits | They are the product's promises |
| A session for each command | Generators in the tests' own JVM, the browser and the SDK examples would still share one |
| No sessions at all | `dev up` must outlive its terminal |
| **The tests' nodes stay in the tests' session** | Chosen. Every thread then has the same weight |

A cluster has also grown from 17 JVMs to 19, so 32 cores now run four at a time and not five.

## Runs

| Stolen time | `.ci/run` |
| --- | --- |
| 21 to 32% when sampled, and 80% in the worst second | 32 minutes. One case each of `MaintenanceIT`, `NodeFailureIT`, `OperatorCommandsIT` and `TakeoverIT` failed |
| 0.6%, with the same product code | 25 minutes. Passed |
| Not sampled. A simulation campaign and other builds shared the machine, and a fifth cluster at the end | 30 minutes at 10e2ada. One case of `TakeoverIT` failed: site b took over, but none of the following seconds was timely |

So the tests still need a host that withholds little CPU time. At 17f9bb0, `TakeoverIT` and `BackupIT` passed by themselves, but their four clusters
kept 32 cores about 70 to 90% busy, and two gaps were 3.1 s. The suite therefore runs three at a time, with no test's limit changed. With three, `.ci/run` passed in 33 minutes at 5c60b48 and in 34 at 0c08434.

`BackupIT` also failed once, while five more clusters started beside it. Stalled stores lost their shards during the recovery hold, and a refund that the
operator had ordered was never sent. By reading, each new leader records another gap, which withholds pending refunds. That is safe, and the manual now says so.

## Shortening the suite

With [three isolated classes](bugs/bug-6.1-takeover-test.md), CI took 45 minutes. With the changes below it took 42 at f04d036b, in one run on 32 cores. No limit, wait, load or seed was changed to shorten it.

| Change | Why it is safe | Measured on a shared machine, once |
| --- | --- | --- |
| Five cases moved to `CombinedFaultIT`, which is not isolated | They have only the limits of `lantern verify`, like every other fault test | They passed beside other clusters |
| The tests of `replication` and `payments` run in parallel | They use simulated time and no mutable static state, and no other module runs meanwhile | The modules took 45 and 39 s, against 147 and 96 s at another load |
| `simulation` runs a test for every two cores, not four | The same | Not measured |

The longest chain of the unit tests is `common`, `replication`, `payments`, `acquirer`, `gateway` and `simulation`. The tests of `common` and `gateway` wait on real timers
and sockets, so they stay sequential.
