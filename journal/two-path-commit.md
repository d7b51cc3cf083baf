# Two commit paths

## Problem

Every entry waited for all four stores of its shard, and the log replicas joined only after a failure.

- One standby store that stalled for 450 ms of every 500 raised everyone's added p99 from 162 to 933 ms. It stayed below the 600 ms at which a member was removed.
- The loss of the standby stalled every payment for about a second.
- Both commits of a payment paid the 60 ms between the sites, although the third location is 30 ms away.

## Options

| Option | Outcome commit | One slow standby store | Price |
| --- | --- | --- | --- |
| The old rule, with fast removal of outliers | 60 ms | A stall of about 250 ms at each removal (derived) | None beyond false removals |
| Any majority of the six members | 30 ms | Nothing | A majority no longer implies two locations unless it is weighted, and no single store could prove that it has the log. Not built |
| **The leader's site and either other location** | 30 ms | Nothing | Five streams in place of three. A takeover needs a log replica |

The third was chosen. The first is the same code with `InSyncSet.allowsTwoPaths` false, which is what a cluster of format 3 runs.
The two were not compared in CPU or bandwidth: the machine had no quiet period for it.

## Why the amended rules are as safe as the old ones

A separate model had checked R1 and R3 to R6 over 900,000 schedules. The argument:

- **R1, R5.** A committed entry is on every member of one path. A candidate seals a member on every path, so it sees the entry, and the old leader can complete no path.
- **R6.** The disks of at most one location are old. The seals must block every path whichever location that is.
- **R3.** Formerly each joining member held every committed entry. Now the proposed set does, by its own paths. The leader waits for the set that it is about to propose, or that set might never catch up with a commit index that the other path drives.
- **R4.** A log replica drops only what every standby member has fsynced. Any standby member plus any log replica is therefore whole.
- **R7.** A round uses the same paths, so a sealed member blocks it too.
- **P1.** The brief wants the intent at the standby before the acquirer is called. A grant therefore waits for one standby member. A set is proposed only if its standby holds every granted intent, because a gateway can send long after its grant.

**The switch needs no flag.** For a set at two locations the old and the new rules are the same, and no earlier release installs a set at three.
A leader proposes one only after it has seen format 4, which the witnesses raise when no old node is left.

## What the model left open

| Question | Answer |
| --- | --- |
| Where is the moving base kept? | In memory, on every replica. Storing it at the witnesses would cost a consensus round for each advance. A base is a position that both sites have fsynced, so it stays true in later terms. A candidate takes the latest that any sealed replica knows, a log replica's start, or the one stored at the last installation |
| May a candidate use its own log's start? | No. A rebuilt store starts at a snapshot, which the standby may lack |
| A log replica that the base overtakes | It is reset only when an append does not connect. Resetting it to each new base would end a journal segment on every append |
| When may a log replica trim? | Only for an installed leader. A candidate of the standby knows that the old site holds its commit index, but not that its own neighbor does |

## Slow followers

The measure is the age of a follower's oldest unacknowledged entry, less the link's shortest round trip, compared with the other followers by the shared `OutlierDetector`.
Three ticks at 75 ms or more make it slow. The thresholds were derived from the 400 ms allowed for the loss of the standby, and were not tuned.

A slow member at another location stays while it delays nothing, because it is still a copy and a candidate.
A standby whose stores are all slow is removed, and the tail then grows. At half of the quota it may return, since slow payments are better than refused ones.

## What failed

| Found by | Failure | Fix |
| --- | --- | --- |
| `SlowLogReplicaTest` | With log replicas that answered 1.5 s late, a takeover took 9 s and four terms. Each candidate was replaced while it waited for the seal | A candidate that needs a log replica says so for up to 4 s |
| `DiskRecoveryIT`, 2 of 3 cases | Log replicas had been given the stores' rejoin backoff. One was still outside the sets when the status said `fully_replicated`. The other was killed with the active site, and no shard could elect a leader | Log replicas rejoin at once, and the status waits for them |
| A model-run tester, in 1 of 64 combinations of faults | After a power loss with empty log replicas and no standby, `adopt-survivors` never ended. The only known base preceded every surviving log | An adoption falls back to the start of the adopted log |
| The same tester, on real processes | A log replica that the standby's file lacked had joined the sets, and both standby stores halted at the takeover | A node ignores the members that it does not know. The stored site, and not the remaining members, decides whether a set has two paths |
| A planted bug | The check of P1 at each send had been written but was never called, so the first 6,000 schedules did not check it | It is called. The bug now shows in 10 of 12 schedules |
| `RejoinTest` | "Within 100 ms of the leader" left a standby only 30 ms beyond its round trip, so the test depended on the random draws | The round trip is allowed for |

## Figures

All come from a shared machine with a load of 50 to 80 on 32 cores, one run each.

| At 300 payments/s, added p50 / p99 | Two paths |
| --- | --- |
| No fault | 134 / 147 ms |
| One standby store stalls for 450 ms of every 500 | 135 / 191 ms |
| That store is killed | 141 / 178 ms |

In simulated time, with disks that take up to 80 ms now and then, `TwoPathCommitTest` requires these limits:

| Fault | Longest wait for a grant |
| --- | --- |
| One slow standby store or log replica | 260 ms, which the disks alone approach |
| A slow follower at the leader's site, in four patterns | 350 ms, and then 1% of grants above 200 ms |
| The standby is killed or cut off | 360 ms |

| Replication schedules that needed `adopt-survivors` | |
| --- | --- |
| Before | 84 of 400 (21%) |
| After | 318 of 1,500 (21%) |

The count did not rise measurably. These schedules restart everything with one location's disks damaged, which needed an operator before too.
There are three new cases. The active site fails within a second of every log replica. The third location restarts, and the active site is lost before the witnesses are back.
Or everything restarts, and one location stays down.

About 6,000 schedules ran on the new rule: 1,800 replication, 600 slow, 600 edge and 3,000 mixed ones. Another 240 ran with the check of P1.
One settlement schedule failed: [a new leader delayed a refused void](bugs/bug-new-leader-delays-refused-void.md), which the commit rule does not cause. The aim of 500,000 was missed.

## Not built

- **The copy of an intent from the edge to the standby.** The leader assigns the reference and checks the key, so a copy from the edge would be a second kind of record that the standby must reconcile with the journal.
- **A measurement at an MTU of 1,500** with loss between the sites.
