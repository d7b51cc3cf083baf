# `backup run --once` left an archive with a gap

**Found by:** A model-run tester.

**How it showed:** On a busy cluster it exited with 0, and `verify` and `restore` then failed.

**Cause:** It copied no entries while it took snapshots, so the stores trimmed them, and it never checked the result.

**Fix:** Entries are copied during the snapshots. The command succeeds only if every shard can be restored, and fails
after three attempts.

**Test:** `ArchiverTest`.

**Rerun:** The script passes: `backup run --once` and `backup verify` both exit with 0 (one run).

**Cost:** None measured.
