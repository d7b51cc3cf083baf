# F40: a rebuilt leader could not refill a log replica

**Found by:** A model-run tester.

**How it showed:** With a site absent, a restarted log replica never rejoined, and the loss of the other stopped
payments.

**Cause:** The rebuilt leader's journal started after the base, and only a leader sent entries to a log replica.

**Fix:** Appends name the start of the leader's journal. A log replica that is before it copies committed entries from
the other members, and keeps them through new views. If no member has those entries, the tail is lost, and payments wait
for the absent site or its retirement.

**Test:** `JournalRetentionTest.refillsALogReplicaUnderALeaderThatWasRebuiltAfterTheBase`.

**Rerun:** The log replica rejoined. After the loss of the other, all 962 payments were approved, the slowest in 2.3 s
on a loaded machine. The variant `--both-stores` was not rerun.

**Cost:** One optional field in an append.
