# F21: a second import deleted the first one's API keys

**Found by.** A model-run tester of a7cef10.

**How it showed.** Of two simultaneous imports, the loser deleted the shared output file.

**Cause.** The command tested for the file, and created it later.

**Fix.** It creates the file atomically before it writes a key.

**Test.** `ConcurrentImportTest`, which failed in both runs without the fix.

**On real processes.** The script passes: keys lost in 0 of 6 rounds.

**Cost.** None.
