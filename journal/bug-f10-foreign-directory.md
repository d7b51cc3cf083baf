# F10: a store joined with another cluster's data directory

**Found by:** A model-run tester.

**How it showed:** A store that kept a rehearsal's directory joined and led. 9 of 18 approvals were lost and authorized
again.

**Cause:** Nothing identified the cluster, and journal positions repeat between clusters.

**Fix:** A directory records the certificate authorities that it has run with, and a store, log replica or witness
refuses one that shares none with `ca.crt`. `init` already treats a new authority as a new cluster. Unlike an id in the
witnesses' state, this is known before the first message, covers the witnesses' own directories, and survives a restore
and a rebuild. A directory without a record is bound at its next start. Two clusters that share their secrets are not
told apart.

**Test:** `ForeignDataDirectoryTest`.

**Rerun:** The first run was invalid, because of an unplanned election on the loaded machine. In the second the store
did not join. The variant `--higher-term` was not rerun.

**Cost:** One empty file. A node that misses a whole replacement of the authority needs that file deleted.
