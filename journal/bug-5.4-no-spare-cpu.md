# 5.4: refusals outlast 30 s without spare CPU time

**Open.** No fix was tried in this round.

**Found by.** The model-run [audit](independent-audit.md), at 78 s, and runs with [small log replicas](scale-out.md).

**Cause.** A takeover needs several round trips to the log replicas, and then capacity for the backlog and the retries beside the normal load.

| Case | State |
| --- | --- |
| Slow log replicas made the witnesses replace working leaders | [Fixed earlier](tail-reads.md#the-other-timeouts); not run again at that size |
| A saturated gateway caused further takeovers | [5.7](bug-5.7-false-takeover.md) |
| The new site or the log replicas have less capacity than the new payments need | No fix can exist. Each payment needs a commit at two locations (R2), so the excess is refused for as long as it lasts |
| Capacity suffices for the new payments, but not for the retries too | Open. A refusal costs a fifth of a payment, and a retry cannot be told from a new payment before it is read |

**Test.** `SlowLogReplicaTest.takesOverWithin30SecondsBehindLogReplicasThatAnswer15SecondsLate`, an expected failure.
