# F32: a restore of an intact archive halted

**Found by:** A model-run tester.

**How it showed:** `backup restore` exited with 70 in 5 of 6 runs when the journal ended in the second half of a
segment. A repetition was refused.

**Cause:** The journal's background thread was still preallocating a segment when the restore moved its directory. A
crash between the two moves also left a directory that looked like a store's data.

**Fix:** The calling thread runs the journal's I/O, so no task outlives the restore. It writes in place, under the
marker `restore.incomplete`. With the marker, the command starts over and the store refuses to start.

**Test:** `StoreRestorerTest`.

**Rerun:** 0 of 6 restores of 18.1 MiB of journal failed.

**Cost:** The journal's writes no longer overlap with reading the archive; not measured. A restored directory is pinned
to this release's format.
