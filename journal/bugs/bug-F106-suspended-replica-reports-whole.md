# F106: A suspended replica reported that it missed no segment

**Found by** a model-run review of the code.

**Cause.** `Applier.hasMissingSegments` was false while the state was being replaced, and `ClusterHealth.isWholeCopy` ignored `needs_snapshot`. A move could therefore remove the only whole replica. `fully_replicated` ignored segments altogether.

**Fix.** `Applier.hasAllHistory` is true only for a loaded state that follows its journal and lacks nothing. Moves and `fully_replicated` require it, and also reachable cold storage. The deletion has its own guard (F101).

**Tests.** `HistoryRetentionTest` and `ReplicaEligibilityTest`. No script exists.

**Cost.** `fully_replicated` and `status --wait-healthy` now wait for the last segment, and for cold storage that holds evicted ones.
