# F41: a follower's hung disk kept the leaders from trimming

**Found by:** A model-run tester.

**How it showed:** The leader kept every segment since the fault, without a limit.

**Cause:** The follower answered heartbeats, so its stream never counted as silent.

**Fix:** A stream retains nothing after two minutes without an fsync, and no stream does above half the tail quota. The
follower's rebuild lease still retains the journal for up to 20 minutes.

**Test:** `JournalRetentionTest.trimsWhatAFollowerWithAHungDiskNeverAcknowledges`. No test covers the quota.

**Rerun:** The script passes: all three healthy stores, the leader included, kept 17 segments (one run of 1,301 s).

**Cost:** A follower that is more than half the quota behind needs a snapshot.
