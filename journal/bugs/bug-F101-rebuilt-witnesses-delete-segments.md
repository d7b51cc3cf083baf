# F101: Stores deleted the last copies of segments after `rebuild-witnesses`

**Found by** a model-run tester, on real processes. On a cluster that had grown, 90 of a shard's 122 segments were gone after `rebuild-witnesses` and one restart.

**Cause.** Rebuilt witnesses list the first placement. `ShardReplica.isObsolete` deleted each unlisted replica as soon as it had left the in-sync set, although the new members had not fetched their segments.

**Fix.** The deleting store asks the listed stores (`HistoryStatements`), and deletes only when one at each site that is not retired states that it has all history, with a checkpoint at or after the deleter's commit index (R8). An unlisted store, or one whose cold storage is down, makes no such statement.

**Tests.** `HistoryScheduleTest`, whose `HistoryChecker` reads the disks and trusts no statement. It finds the planted bug `ERASE_A_REPLICA_WITHOUT_STATEMENTS`. The script `recovery/rebuild-witnesses-deletes-segments` passes: all 244 segments survive.

**Cost.** A moved replica stays until the next checkpoint of its successors, about 10 s, or until they have all segments. Below format 5 it stays until the upgrade ends. It applies no erasure meanwhile. Rebuilt witnesses still move the replicas back to the first placement.
