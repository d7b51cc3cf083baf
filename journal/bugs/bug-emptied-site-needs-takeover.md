# A shard that the active site has lost entirely needs a takeover

**Open.** No data is lost.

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

**Possible fix, not built.** Let a replica start its rebuild from the view, when its shard has no leader and a member at the other site has trimmed entries that it lacks. The copy already ignores terms.
It must then become a candidate from the installed snapshot, which needs its own check against R6.
