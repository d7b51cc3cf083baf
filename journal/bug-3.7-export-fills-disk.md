# 3.7: an export could fill its source's disk

**Found by:** A model-run review, by reading.

**How it showed:** It was not shown on real processes.

**Cause:** An export's hard links keep the files that compactions replace, for as long as its lease is renewed.

**Fix:** Once a second the source checks its disk. If that is nearly full and the export keeps a replaced file, it
closes the export, and the receiver continues with a newer one. The related cases are unchanged: row transfers reserve
no space, an appointed replica keeps its received files, and a lost source restarts the copy.

**Test:** `SnapshotFilesTest.asksToCloseAnExportThatKeepsReplacedFilesOnANearlyFullDisk` covers the check, but not the
closing by `SnapshotServer`.

**Rerun:** Not run on real processes.

**Cost:** The receiver copies the compacted files again.
