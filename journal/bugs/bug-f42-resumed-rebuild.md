# F42: a resumed rebuild installed a damaged file

**Found by:** A model-run tester.

**How it showed:** A table that was damaged while the receiver was down was installed. The store led, and halted.

**Cause:** A complete file of an earlier process was accepted by its size and its last 4 KiB.

**Fix:** Each process verifies every block of such a file once before it reuses it.

**Test:** `SnapshotFilesTest.copiesACompleteFileAgainThatWasDamagedBeforeARestart`.

**Rerun:** The damaged file was not installed, and the store answered 2,967 retries as the leader.

**Cost:** A restarted receiver reads its files once more; not measured.
