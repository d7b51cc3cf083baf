# F10: a store joined with another cluster's data directory

**Found by:** A model-run tester.

**How it showed:** A store that kept a rehearsal's directory joined and led. 9 of 18 approvals were lost and authorized
again.

**Cause:** Nothing identified the cluster, and journal positions repeat between clusters.

**Fix:** A directory records the certificate authorities that it has run with, and a store, log replica or witness
refuses one that shares none with `ca.crt`. `init` already treats a new authority as a new cluster. Unlike an id in the
witnesses' state, this is known before the first message, covers the witnesses' own directories, and survives a restore
and a rebuild. A directory without a record is bound at its next start. Two clusters that share their secrets are not
told apart.

**Test:** `ForeignDataDirectoryTest`.

**Rerun:** The first run was invalid, because of an unplanned election on the loaded machine. In the second the store
did not join. The variant `--higher-term` was not rerun.

**Cost:** One empty file. A node that misses a whole replacement of the authority needs that file deleted.

## Clusters with the same secrets

**Fix:** The witnesses give the cluster an id with its first appointment, or after an upgrade. Each journal records it. A node
with another id halts on its first view. Until then it drops the cluster's messages, and the cluster drops its messages and
reports, so its terms do not spread. A cluster that began with an id also refuses a journal that has entries and none.
Rebuilt witnesses take the id from the nodes.

The first version of the last rule halted a new cluster whose format rose between the first appointment and its
installation (2 of 100 upgrade schedules). The id is now required only if it preceded every appointment.

**Test:** `SurvivorAdoptionTest.admitsNoDiskOfAnEarlierClusterWithTheSameSecrets`, and `ClusterRecordPolicyTest`. The former now
erases the store's checkpoints, which the simulator's checker rejects before the product can act.

**Rerun:** With the same secrets, the store halted, and the status said that it has another cluster's directory. So did one with
a directory of 0.2.0 and higher terms; once that was erased, the cluster was healthy and approved a payment (one run each).

**Cost:** A journal record of format 3, and 10 bytes in each replication message. After a restore, a directory from before it
must be moved aside, as the manual already said.

**What remains:** A cluster that was upgraded or rebuilt accepts a journal without an id. Nothing that 0.2.0 stored names a cluster,
and such a cluster has legitimate journals without one: those of a retired site, of a node that stopped as the upgrade ended, and
of a restore. Refusing them would halt nodes that may hold the only copy. The test that is expected to fail is
`refusesAJournalWithoutAnIdOnceAnUpgradedClusterHasOne`.
A tester also found by reading that the id is lost with a corrupt journal, so such a directory's intact shard files are accepted.
`admitsNoCheckpointOfAnEarlierClusterWhoseJournalIsLost` shows that in the simulator, and is expected to fail.
