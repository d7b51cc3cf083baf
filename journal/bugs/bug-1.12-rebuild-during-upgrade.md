# 1.12: rebuilt witnesses ignored an older release's log

**Found by:** A model-run review, by reading.

**How it showed:** In the simulator, the shard adopted a stale log, and the store with the newest one halted.

**Cause:** Rebuilt witnesses have the current format, and dropped the reports of older nodes whole.

**Fix:** The log positions in such a report count toward the adoption's target, which outlasts the node's stop. The
shard waits until that node is upgraded, and `lantern status` names it. Starting in an older format was rejected,
because the format must never decrease. The first appointment waits for every store and log replica to report, for up to
10 s.

**Test:** `SurvivorAdoptionTest.waitsForTheNewestLogWhileItsStoreRunsAnOlderRelease`.

**Rerun:** A store of 0.2.0 had the only copy of 20 approvals when the witnesses were rebuilt. The shards waited, and the status named
that store. After its upgrade, all 20 were in the ledger (one run).

**Cost:** Up to 10 s after `rebuild-witnesses` if a node is down.
