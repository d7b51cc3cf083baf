# 5.4: refusals outlast 30 s without spare CPU time

**Open.** The attempts below failed.

**Found by.** The model-run [audit](../independent-audit.md), at 78 s, and runs with [small log replicas](../scale-out.md).

**Cause.** A takeover needs several round trips to the log replicas, and then capacity for the backlog and the retries beside the normal load.

| Case | State |
| --- | --- |
| Slow log replicas made the witnesses replace working leaders | [Fixed earlier](../tail-reads.md#the-other-timeouts); not run again at that size |
| A saturated gateway caused further takeovers | [5.7](bug-5.7-false-takeover.md) |
| The new site or the log replicas have less capacity than the new payments need | No fix can exist. Each payment needs a commit at two locations (R2), so the excess is refused for as long as it lasts |
| Capacity suffices for the new payments, but not for the retries too | Open. A refusal costs a fifth of a payment, and a retry cannot be told from a new payment before it is read |

**Test.** `SlowLogReplicaTest.takesOverWithin30SecondsBehindLogReplicasThatAnswer15SecondsLate`, an expected failure.

## Failed attempts

The test's scenario was run with other delays. The table has the seconds until every shard's term is installed, with one seed.

| Change | 3 s late | 5 | 7 | 10 | 14 | 15 |
| --- | --- | --- | --- | --- | --- | --- |
| None | 10.7 | 12.7 | 20.7 | 23.7 | Over 120 | Over 120 |
| A leader waits 60 s for log replicas, not 15; it keeps streaming to a silent one; it waits for unsteady ones before its term is installed | The same for each | | | | | |
| No term is replaced for a stall within 60 s, until it is installed | 14.2 | 22.1 | 22.9 | 52.2 | 58.1 | Over 120 |

The last also fails one seed of `takesOverBehindLogReplicasThatAnswerSecondsLate`. None was kept. New terms come at most 12 s apart, which is the likely reason why none outlasts a delay of 14 s.
At 15 s no takeover could help: a detection, an installation and one intent's commit already take over 30 s.
