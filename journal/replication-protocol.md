# Shard replication: choices beyond rules R1 to R7

The starting design fixed the rules and left the mechanism open. These are the choices, and the two
places where the product is stricter than the rules were.

## The witness appoints leaders

The alternative was self-election on leader silence. It has a duel: when a leader and a follower lose
only each other, one asks for the other's removal while the other asks for a new term. A stale site
must also be able to stand while it is outside the in-sync set, so "only members may stand" does not
settle it. The witness already has every node's reports for the takeover decision, so it appoints.
Its choice is only a prediction: the candidate still proves its right by sealing members.

## R6 is stricter: an empty disk does not count

The rule was "two restarted members at different locations". Take a set {a1, a2, b1, b2} after a
power loss, where a1 and b1 come back first with replaced disks. They satisfy the rule and would
adopt an empty log, although a2 and b2 are intact. A member now carries a disk id, and does not count
if the id changed or if it lacks the first entry of the term that installed the set. The cost is
availability: when one location lost its disks *and* every other member restarted, an operator must
run `adopt-survivors`. That is the case in about 20% of simulated schedules, which combine these
faults on purpose. In those the adopted log is still checked to be complete.

## R4 is stricter: the base never advances

The rule let the absent site's acknowledgements advance the base. If the leader can hear that site,
the site rejoins and the base disappears, so the feature would only shorten the tail during the
seconds of catching up. It was left out, and with it a class of mistakes.

## An acknowledged index counts only with its version

A log replica discards its log on any newer version that excludes it. If the leader kept the maximum
index that a joining replica had ever acknowledged, an unrelated membership change could make the
replica discard, and the leader would then add it with entries that it no longer had. The leader
therefore orders acknowledgements by (version, index).

## Failure detection counts ticks and compares with the leader's own disk

A member is removed when it lacks what the leader had *fsynced* 12 ticks ago. A pause of the leader,
or an fsync stall that hits every store of one machine, removes nobody. Heartbeats are acknowledged
without an fsync for the same reason.

## What the simulator found in this code

| Seed at the time | Failure | Cause and fix |
| --- | --- | --- |
| 13307 | Committed entries lost | A store was retired while its site was absent from a shard. It was the only one there with the base, and it erased the shard as obsolete. A store now keeps its data while the configuration has a base. |
| 11788 | A healthy store halted | It copied the tail from a log replica whose disk had been rolled back, and which offered a since-replaced uncommitted entry as the point of agreement. A committed-only fetch now starts at or below the source's commit index. |
| 81600, 86620, 88602 | A shard without a leader | A store and its replacement were both retired, so the placement dropped the one that held the base. A move now ends only while a remaining replica is in sync. |
| 132968, 141906 | A shard without a leader | A store that was being replaced became its site's last member, and the witness did not consider it later. Any store that holds the base is now a candidate. |
| 17422 | A log replica halted | It had trimmed to a base above its own commit index. |
| 658971, 907825 | An election that never ended and never looked stalled | The source's disk was rolled back after it was sealed. The candidate fetched the same entries again and again, and counted that as progress. The same loop would have followed any conflict more than one fetch beyond the commit index. A fetch now continues after the previous one. |
| 659446 | A shard without a leader | The best sealed log was on a store with a corrupt database, which had trimmed its journal past the base. The log replica had the missing entries, but was two entries shorter, so no candidate asked it. A candidate now bridges a gap from any sealed log that ends in the same term. |

The first two appeared once in 20,000 schedules, the next three rows in two runs of 100,000, and each
of the last two in a run of a million. The 12,000 or so schedules before them, which had no store retirement, found
none.

## What was wrong in the simulator

- End-to-end checks alone were too slow for the replication bugs. A compare-and-set without the term
  was not found in 170 s on 8 cores, because the version, the leader check and the promise that
  replicas take from each view all stand in its way, and a moved base took 80 s. Checking the rules
  on the messages themselves finds each within 20 s.
- Three kinds of failure were the simulator's own: two equal cuts removed each other, the model
  acquirer acknowledged a reversal that it had refused as too early, and a replica that had rightly
  erased a moved shard was blamed for losing acknowledged entries.
