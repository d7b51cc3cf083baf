# `backup run --once` took a restarted store for the leader

**Found by:** A model-run tester.

**How it showed:** With leaderless shards it exited with 0, and the archive lacked 40 of 40 approvals.

**Cause:** A restarted store knows only its checkpoint to be committed, and the archiver took that for the end of the
log.

**Fix:** A store states whether it is a serving leader. For a store of 0.2.0, the shard's state in the status decides.
Known entries are still copied, but `last-sync` is not written, and `--once` fails after 15 s.

**Test:** `ShardArchiveTest.isUpToDateOnlyWithAServingLeader`.

**Rerun:** The command exited with 1.

**Cost:** One optional field in a backup record.
