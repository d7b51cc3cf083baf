# The archiver retried for ever on a cluster that was behind it

**Found by:** A model-run review, by reading.

**How it showed:** In a unit test, a cluster with a later term at a lower index caused a retry, and not the stop that
the manual promises.

**Cause:** Any lower index counted as a store that lags.

**Fix:** A later term at a lower index proves that the entries are lost, and stops the archiver.

**Test:** `ShardArchiveTest.stopsWhenTheClusterHasALaterTermAtALowerIndex`.

**Rerun:** Not run on real processes.

**Cost:** None.
