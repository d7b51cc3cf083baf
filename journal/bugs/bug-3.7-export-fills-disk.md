# 3.7: an export could fill its source's disk

**Found by:** A model-run review, by reading.

**How it showed:** It was not shown on real processes.

**Cause:** An export's hard links keep the files that compactions replace, for as long as its lease is renewed.

**Fix:** Once a second the source checks its disk. If that is nearly full and the export keeps a replaced file, it
closes the export, and the receiver continues with a newer one.

**Test:** `SnapshotFilesTest.asksToCloseAnExportThatKeepsReplacedFilesOnANearlyFullDisk` covers the check, but not the
closing by `SnapshotServer`.

**Rerun:** A receiver was paused during its rebuild until a compaction had replaced an exported file, of 52 KB. A preloaded library then made
`statvfs` report a nearly full disk at the source. It closed the export, the rebuild ended, and `ledger check` passed (one run).

**Cost:** The receiver copies the compacted files again.

## Related cases

| Case | Result |
| --- | --- |
| An appointed replica keeps its received files and their reservation | Fixed: it discards them once it has adopted the log. `SurvivorAdoptionTest.discardsTheInterruptedImportOfAStoreThatBecomesLeader` fails without that. Not run on real processes |
| Row transfers reserve no space | Unchanged. They occur only during an upgrade from 0.1.0, whose messages state no size. The manual says so |
| A lost source restarts the copy | Unchanged, and no promise is broken. Replicas compact independently, so another source has other files |
