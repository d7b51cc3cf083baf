# Review of the two-path commit rule and of moves for slowness

This review was model-run, by a tester that wrote none of the code. It covers the [two commit paths](two-path-commit.md) and
[rule E5](slow-sites-and-leaders.md), as changed since release 0.3.0. The method was to read the code behind a promise, and then to
show each suspicion in the simulator or on real processes.

It found no lost approval, double charge or wrong answer. It found one permanent stall, one halt, one handover that never came and one
wrong display. All four are fixed.

## Finds

| Find | Cause | Shown by | Fix |
| --- | --- | --- | --- |
| `adopt-survivors` was accepted and never ended, after a power loss at every store, with the standby down and the log replicas empty | The advancing base is in memory only. The candidate knew only the initial one, which preceded its trimmed log, so the log replicas waited for entries that no node had | `AdoptionBaseTest` | 486f50e7 |
| A store whose workers were 200 ms late kept its shards for all 80 s of the run | It removed its prompt neighbor from the set, and only members could succeed it. A store that led every shard also had no peer to be compared with | `SlowLeaderSuccessorTest`, 3 of 5 cases | f595deb2 |
| Both standby stores halted at a takeover, although the status had been healthy | A log replica that their configuration file lacked had joined the sets, and a candidate looked up every member | Real processes, with a separate file for site b. The same run serves after the fix | a2928da7 |
| `lantern status` listed every healthy shard as a problem | It compared the in-sync set, which now has the log replicas, with the shard's stores | Real processes, before and after the fix | a5729218 |

## What held

- **Simultaneous faults.** Each location's journals were left running, restarted, stopped or erased, in all 64 combinations, on one seed.
  Apart from the first find, the cluster recovered by itself, or after `adopt-survivors`, or refused that command because it had no second location or no
  store with data. These runs did not go on to settlement.
- **Slow leaders.** A leader with a lossy link (5% to 30%) or 90 ms added to each disk operation lost its shards within 0.75 to 17 s.
  With 60 ms added it kept them.
- **No false move of the epoch** in 48 runs of 60 to 80 s, with one slow store or with 5% loss between one site and the third location.

These parts were only read: the wait for the standby's copy on each path to a grant, the base after a failed candidate, read confirmations, snapshots,
`retire-site` and `rebuild-witnesses`. The review ran no restore, no slow whole site, no node of release 0.3.0 and no real cluster under load.

## Changed tests and checkers

| Change | Verdict |
| --- | --- |
| `OperatorCommandsTest.standbyTakesOverAloneOnlyAfterTheLostSiteIsRetired` kills the log replicas 1 s before site a | The workload is easier because **the promise is weaker**: a simultaneous loss now needs an adoption. `TwoPathCommitTest` asserts that, and the failure model says it. Accepted |
| `SurvivorAdoptionTest` kills the standby 1 s after it counts the committed entries | The standby may now lag a commit. The assertions are unchanged. Accepted |
| `SurvivorAdoptionTest` calls `expectNewCluster` | It resets only the new checks. As strict |
| `SimulatedCluster.isFullyRedundant` compares stores only | Necessary, since log replicas stay in the sets. **A gap remains:** no random schedule requires them to return. Only directed tests do |
| `ProtocolChecker` waives R2 and R4 for a retired site | Only one new test retires a site, so no existing run is checked less. The waiver outlasts `reinstate-site`, which no simulation runs yet |
| `PlantedBug.SKIP_THE_SEAL` expects the new seal invariant | The same bug must still be caught. As strict |
| `Schedule` starts one run in 8 at format 3, and `FaultInjector` has a 15th fault | More coverage. A seed now gives another schedule |
| `ModelStore` proposes log replicas, and `ModelGateway` reports latencies | They follow the product. As strict |
| `SlowLogReplicaTest` bounds the terms, and `RollingUpgradeIT` runs edges | Stricter |
| `DiskRecoveryIT` | A comment only |

Two tests that are new since 0.3.0 were loosened after they first landed:

| Change | Verdict |
| --- | --- |
| `TwoPathCommitTest` went from a median outcome under 55 ms to a lower quartile under 50 ms | The median over 20 s is 59 ms with the simulated disks, so the first limit had passed by chance. One path cannot go below 60 ms, so the quartile still tells the rules apart. Accepted. The limit for grants had been loosened with it, without need, and is a median again |
| `SlowSchedule` allows 6 s in place of 3.5 s for a move under starvation | **Loosened after late moves**, and the product did not get faster. Its journal entry says so, and lists the other limits that were widened. The 3.5 s is not met in every schedule |

## Open leads

- A stalling leader's neighbor may be barred for up to 16 minutes by an earlier verdict on its intent latency. Neither the shard nor the epoch
  would then move. This was read, not run.
- The status does not say that a store's file lacks a log replica. If the file names none of the set's log replicas, a takeover waits until it is corrected.
- While the third location is down, no set can change. If its log replicas restart and the active site is lost during that outage, a takeover needs an adoption.
  This was read, not run.
