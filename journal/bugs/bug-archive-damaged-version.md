# A damaged version field kept the archiver from starting

**Found by:** A model-run review, by reading.

**How it showed:** In a unit test, one changed byte in the header of a journal file made the writer throw.

**Cause:** An unknown version was taken for a newer release's file.

**Fix:** It counts as damage, which a new snapshot repairs. The directory's format marker already refuses a newer
release's archive.

**Test:** `ShardArchiveTest.startsOnAJournalFileWhoseVersionIsDamaged`.

**Rerun:** Not run on real processes.

**Cost:** None.
