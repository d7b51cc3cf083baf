# A shard that the active site had lost entirely needed a takeover

**Fixed.** No data was lost.

**Found by.** Settlement schedule 7100707 at 16b409a0, in a model-run campaign. Later commits draw other schedules from that seed.

**How it showed.** Site b was active, because site a reached no acquirer. Every disk of site b was then rolled back. Shard 1 had no leader for over 100 s, although both of its stores at site a held it.

**Cause.** Site b's three logs of the shard were empty, and site a's had been trimmed through index 66 of 67. Each way out was closed:

| Way | Why not |
| --- | --- |
| Elect a store of site b | An election copies entries and no snapshot, so `CandidateSelector` found none eligible |
| Rebuild a store of site b | `ReplicaRebuilder` starts only when a leader cannot stream to the replica |
| Elect a store of site a | Leaders are appointed only at the active site |
| Take over at site a | `SiteAssessment` keeps the epoch at a site that serves some shards while the standby is worse off in any respect. A switchover is refused for the same reason |
| `adopt-survivors` | Refused, because site a can elect a leader without losing an entry |

It takes two faults: the loss of every replica of a shard at the active site, and a standby that lacks acquirers, merchants or gateways. The seed passes once site a's link returns, because the takeover then happens.

**Fix.** When a shard has had no leader for 5 s, the active site has no candidate and the standby has one, the witnesses put the start of the standby's journal into the view as `required_snapshot_index`.
A store whose log ends before that index then rebuilds, as it would on a leader's order. The snapshot supersedes its whole log, so it gives up nothing that it has acknowledged. It becomes a candidate that can copy entries,
and its election needs the same seals as any other (R5, R6).

**Test.** `EmptiedSiteTest`, whose four seeds had no leader within 30 s before the fix.

**Still open.** A store whose log is longer than that index, but diverges before it, does not rebuild. That was not seen.
