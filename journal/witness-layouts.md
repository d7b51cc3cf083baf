# Witness layouts and the replacement of a witness

All tests and measurements here were model-run.

## Problem

All three witnesses ran at the third location, so its loss stopped every payment although both sites were healthy: 43 s of failed checkouts in a 40 s outage. The default must stay,
because the brief says that a site that is cut off from the witness stops. `spread` is the operator's other choice.

A lease already needed any two of three shares, so the configuration alone makes `spread` safe. The work was in what the code had assumed about witnesses that are neighbors.

## What a spread group needed

| Assumption | What broke | Change |
| --- | --- | --- |
| Any witness may lead | A leader in the active site fails with it, and cannot see it stall | The leader hands over to the third location, or else to the standby (W2). Election timeouts follow the same order |
| The leader reaches both peers | One cut link, from a site to the third location, left that site's witness with an old view. After a takeover to that site, it would have had one share and no lease | Contact with both peers ranks above location |
| Two failed probes mean a dead ingress | Without the third witness, a site's own probe could veto the takeover | That probe is ignored (W3) |
| The second fastest witness measures a node's network | Without the third witness, a slow site's witness made the standby look equally slow | While one witness is down, the faster of the others counts |
| A commit costs about 1 ms | It costs a round trip of 30 ms, and a takeover has three | See below |

Clock agreement needed no change, because a witness's clock already counted toward its location's median.

For the cut link, relaying committed states between followers was the alternative. It was not built: a restore leaves stale witnesses whose state must not spread, and the handover was needed anyway.

### The cost of a commit

A follower that has fsynced what the leader has fsynced knows of a majority. A site's witness therefore learns of a commit 15 ms after the proposal, and tells its own site.
In simulated time, with 30 ms between the sites and disks that sometimes take 80 ms:

| Median and maximum, in ms | `third` | `spread`, without this | `spread` |
| --- | --- | --- | --- |
| From the loss of the active site until every shard commits (40 seeds) | 1,850; 1,980 | 1,945; 2,085 | 1,900; 2,020 |
| Longest wait for a grant when the standby is lost (60 seeds) | 307; 400 | Not measured | 340; 441 |

I had expected parity. With a site gone, each commit needs the fsyncs of both remaining witnesses, and not the faster two of three. That is the likely rest, but it was not isolated.
A new test that held `spread` to the default layout's 360 ms failed with 392 ms, and was not kept. Four of the 60 seeds miss the target of 400 ms.

## Replacing a witness

Nodes already took the list of witnesses from their newest configuration file. That was safe only if the predecessor was stopped, and one name changed at a time. A move between the layouts
invites both mistakes. `WitnessReplacementTest` gives each node a file of its own, and showed these on the old code:

| Operator's action | Result | Fix (W4) |
| --- | --- | --- |
| The predecessor keeps running, and a gateway has the old file | Its share and that of a cut-off witness formed **a lease of epoch 1 during epoch 2** | A share lists the witnesses that its sender counts. A new witness assumes unknown shares from its recovery, not from its start |
| Two names change in one edit | The new pair recovered from one old witness, and formed a second group. A random schedule gave two views with one revision | The state records the last three voters, and a list must keep two of them. Running nodes also refuse such a file |
| One witness gets the previous file back | It formed a majority with the former member, which had never recovered | A name that enters the file counts only after its recovery request |

The usual design commits the membership in the replicated state, removing one member and then adding one. It was rejected without a prototype. With `spread`, the likeliest outage is a witness
that restarts while a location is lost. The group cannot commit then, so only a change that needs no commit can end it.

One sequence is still unsafe, by reading: undo a replacement at a witness that has been cut off from the leader since it happened, and then replace a second witness there, while the other two keep the file in between.

On real processes at 300 payments/s, one run moved a cluster from `third` to `spread` with both predecessors running, replaced a log replica, and then killed the third location. No checkout of 30,000 failed.

A second run followed the manual on a deployment with a configuration file and secrets for each node, at 30 payments/s and on a busy machine. It moved from `third` to `spread`, replaced a log replica,
replaced a killed witness, and moved back. A replacement took 11 to 25 s, and the new witnesses then carried out a takeover. No request of 3,313 was refused, and no approval was missing.
One payment failed after 8.9 s. It was sent during the last replacement, which ended with the kill of the active site; its record was not examined.

## A witness that restarts while a location is lost

With `spread` this stops payments until the lost witness returns or is replaced, because a restarted witness needs the records of both others (R6). Two small rules were built to end that. Neither is safe.

| One peer suffices if | `WitnessSimulationTest`, 3,000 seeds for each layout | `restartedWitnessDoesNotTrustAPeerThatHasTheSameOldRecord` |
| --- | --- | --- |
| It has itself recovered | Fails in both layouts | Fails |
| It has recovered, and has exactly the record on the restarted witness's disk | **Passes** | Fails |

In that test one witness is cut off, the other two move the epoch, and one of them restarts with the disk that it had at the cut. The two that remain then elect a leader on the old epoch's state.
They see exactly what they would see after a restart with an intact disk, so no rule on their records can separate the two. The random schedules never met that case.

A safe fix must prepare for it: the two survivors commit that the third may not vote until both readmit it. One survivor's record then covers every decision. That changes the quorum,
and stops the group if a survivor fails before the readmission, which it now survives. Payments would also still stop during the restart itself. It was not built.

## A restart of the third location

A restarted witness waited 20 s for the active site to start before it allowed a takeover. That is meant for a power loss everywhere. It now waits 3 s if a member outside the active site has run throughout.

With `spread`, the log replicas leave the in-sync sets while they are down, so the standby alone proves that it has every entry. In the default layout the sets cannot change during that outage.
If the active site is lost before they do, an operator must still adopt the survivors. A fix would be a promise from the leader to the standby that it uses only that commit path until the next version. It was not built.

## Evidence

Each of the changes in the first table has a test in `SpreadLayoutTest` that fails without it. The simulator runs every kind of schedule with `spread` from seed 1000000000 up.
Before the rules for replacement, 1,800 replication, 200 settlement, 750 edge and 660 slow schedules passed. 364 of the replication schedules needed an operator (20%), against 21% in the default layout.
With those rules and the faster commit, 1,500, 30, 400 and 300 passed.

`lantern bench incident NAME --duration 15` at 12,000 payments/s on 32 cores, at 9e3efbf1, one run each. The host was busy, so most runs are noisy.

| Incident | Layout | Stolen time: mean, worst | Failed checkouts, in seconds | Added p99 from the third second | Note |
| --- | --- | --- | --- | --- | --- |
| `kill-third` | `spread` | 18%, 28% | **0** | 263 ms | The longest added wait of the run was 491 ms |
| `slow-site` | `spread` | 8%, 12% | 0 | 1,615 ms | 238 ms from the fifth second |
| `kill-active` | `third` | 2%, 11% | 0.92 | 2,405 ms | |
| `kill-active` | `spread` | 10%, 43% | 12.2 | 30 s | The generator lagged by 20 s and itself failed 65% of those. The check of refusals failed |
| `kill-standby` | `third` | 9%, 21% | 0 | 159 ms | The longest added wait of the run was 781 ms |
| `kill-standby` | `spread` | 12%, 23% | 0.26 | 241 ms | The generator lagged by 5.9 s and itself failed 71% of those. The check of refusals failed |

The two disturbed cases were repeated once at 0c76545d, with the machine's memory touched in advance and under 1% of the time stolen. That commit has other changes too. Every check passed.

| Incident | Layout | Failed checkouts, in seconds | Added p99 from the third second | Note |
| --- | --- | --- | --- | --- |
| `kill-active` | `spread` | **0.89** | 1,630 ms | 192 ms from the fifth second |
| `kill-standby` | `spread` | **0** | 126 ms | The longest added wait was 440 ms, which **misses** 400 ms. The median before the fault was 146 ms |

At 1,500 payments/s on a shared machine, `kill-active` with `spread` cost 0.84 s. The default layout has no quiet run of `kill-standby`.
