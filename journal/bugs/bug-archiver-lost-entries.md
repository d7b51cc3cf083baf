# The archiver retried for ever on a cluster that was behind it

**Found by:** A model-run review, by reading.

**How it showed:** In a unit test, a cluster with a later term at a lower index caused a retry, and not the stop that
the manual promises.

**Cause:** Any lower index counted as a store that lags.

**Fix:** A later term at a lower index proves that the entries are lost, and stops the archiver.

**Test:** `ShardArchiveTest.stopsWhenTheClusterHasALaterTermAtALowerIndex`.

**Rerun:** Not run on real processes.

**Cost:** None.

## The same or an earlier term (K6)

**Cause:** A deposed leader gives the same answer as the leader of a cluster that is behind the archive, so the archiver retried both.

**Fix:** It stops if a store that states that it leads is behind the archive in every read, and a status from 15 s after the first still names it as the leader.
A witness serves a status only while it follows a leader, so it does not name a deposed store for that long.

**Test:** `ArchiverTest.stopsWhenTheCurrentLeaderStaysBehindTheArchive` fails without the fix. `retriesALeaderThatIsBehindTheArchiveWhileNoWitnessConfirmsIt` guards against a false stop.

**Rerun:** A running archiver stopped, with the advice to use a new directory, after its cluster was replaced by a new one with the same secrets (one run).

**Cost:** The stop takes 15 s. A store of release 0.2.0 does not state that it leads, and is still retried.
