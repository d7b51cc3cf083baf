# F107: A replica with a wrong segment digest could lead and supply snapshots

**Found by** a model-run review of the code.

**Cause.** `SegmentedStorage.finishBuild` only logged the mismatch.

**Fix.** The replica resigns, starts no election, supplies no snapshot, and states no history. `LanternHistoryIncomplete` fires. The records stay unsealed, so a restart finds the mismatch again.

**Tests.** `ReplicaEligibilityTest` swaps two records on a follower and then wipes the leader. No script exists.

**Cost.** An operator must rebuild the store; nothing repairs it automatically. If the sealing leader had the wrong records, it is the only replica that can lead.
