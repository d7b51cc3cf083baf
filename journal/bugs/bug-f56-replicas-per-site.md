# F56: a change of `replicas_per_site` was ignored

**Found by:** A model-run tester.

**How it showed:** After a restart of every node with 2, each shard kept one replica in each site.

**Cause:** Only `init` read the value.

**Fix:** Stores report it. The witnesses adopt it once every store in service has it, and add or remove one replica at a
time. Refusing the change would have stopped the upgrade of a cluster whose file already differs.

**Test:** `OperatorCommandsTest.followsReplicasPerSiteOnceEveryStoreHasIt`.

**Rerun:** Each shard had 2 replicas in each site, and the loss of a store did not move the epoch.

**Cost:** A cluster whose files already differ starts to move replicas when its last store is upgraded.
