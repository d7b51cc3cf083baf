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

## Journals without an id, and corrupt journals

An upgraded or rebuilt cluster accepted every journal without an id, because it has legitimate ones. A corrupt journal lost its id, and the shard files beside it were accepted.

**Fix:** When such a cluster gets its id, the view lists its stores and log replicas. Once one reports the id, the view records that disk. Any other journal with entries and no id is refused,
unless its disk is in an in-sync set, or it was empty when its process started. A store also keeps the id in the name of a file in `shards/`, and gives it back to an empty journal.
For the witnesses see [their entry](bug-rebuilt-witness-state.md).

**Tests:** `SurvivorAdoptionTest.refusesAnotherJournalWithoutAnIdOnceItsNodeHasReportedTheId`, `ClusterIdMarkerTest` and `ForeignShardFilesTest` fail without the fixes. They replace two expected failures: one set a field of the view that no longer exists,
and the other ran in the simulator, which has no directory of shard files. `admitsTheJournalWithoutAnIdOfANodeThatWasDownWhenTheIdWasAssigned` guards against a lockout.

**Rerun:** In a cluster that was upgraded from 0.2.0, a store halted with another cluster's directory of 0.2.0, and with one of this release whose journal was corrupt. It ran with a copy of its own directory
from before the upgrade. Without the fix, the first kept running, and the second halted for another reason (one run each).

**Cost:** About 25 bytes for each such node in every view, and one empty file. A store that was removed from the configuration before the id was assigned must come back with an empty directory.

## Directories of 0.2.0 with a corrupt journal, or at an absent node

**Cause:** A corrupt journal is replaced by an empty one, which took the cluster's id although the shard files of 0.2.0 beside it name none. And a node that was absent when the id was assigned could return with any journal that has none.

**Fix:** An empty journal without an id starts at the checkpoints of the shard files, so it counts as a journal with entries. The view now lists the disks that had reported when the id was assigned, and only those, or an in-sync disk, may lack it.
An upgrade ends only when every node has reported, so it lists every disk outside a retired site.

**Tests:** `ForeignShardFilesTest.countsOnlyShardFilesWithACheckpointAsEntriesWithoutAClusterId` and `SurvivorAdoptionTest.refusesAnotherClustersJournalWithoutAnIdAtANodeThatWasDownWhenTheIdWasAssigned` fail without the fixes.
The earlier guard against a lockout admitted a disk that the witnesses had never seen, which cannot be told from another cluster's. `admitsTheJournalWithoutAnIdOfANodeThatStoppedBeforeItReceivedTheId` replaces it.

**Rerun:** A store halted with another cluster's directory of 0.2.0 after it had missed a `rebuild-witnesses`, and in two starts with that directory's journal corrupt. It joined with its own directory and a corrupt journal. Without the fixes it kept running in all three starts (one run each).

**Cost:** A node also halts on its own directory if that has no id and the witnesses never saw it: a restored store that first starts after the cluster serves, a retired site that missed the upgrade, a node of 0.2.0 that missed a rebuild on this release,
or a store whose journal became corrupt before it received the id. Its data stays intact. Once the directory is moved aside, the node is rebuilt.

**What remains:** Nothing that 0.2.0 stored names a cluster, and its positions repeat between clusters. Until an upgrade or a rebuild ends, the witnesses must accept such directories, or neither could end. Another cluster's that starts in that time is accepted, as on 0.2.0.
`refusesAnotherClustersJournalWithoutAnIdThatReportsDuringARebuild` is expected to fail.
