# A candidate that had skipped its tail waited for a read that it had given up

**Found by:** `StaleSiteTakeoverTest`, in the first full run after the fixes of 0.5.0. The takeover with the longest tail took 36 s, against 13.5 s at 8fed896c.

**A wrong guess:** that the new rule on deletions had slowed the takeover. Over six other seeds the new code took 9 to 23 s, and 8fed896c took 10 to 29 s and once over 90 s. So the changes had only moved the test's timing onto an older fault.

**Cause:** the candidate's delta queued for 10 s behind its neighbor's, so it also asked the log replicas for the journal from the tail's start. Then the delta arrived, and the candidate asked for the last 33 entries, which were in memory.
`FetchServer` allows one read for each node, so that request waited 20 s for the abandoned one.

**Fix:** a request for entries in memory is answered at once. There is still at most one read of the disk for each node.

**Test:** `takesOverWithin30SecondsWhateverTheLengthOfTheTail`, unchanged, now takes 16 s. Five other seeds took 10 to 24 s. This was not run on real processes.

**Cost:** none. The run of over 90 s at 8fed896c was not examined, and may have another cause.
