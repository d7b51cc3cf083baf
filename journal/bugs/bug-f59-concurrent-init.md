# F59: simultaneous `init` commands left unusable certificates

**Found by.** A model-run tester of a7cef10.

**How it showed.** The second command replaced the authority.

**Cause.** Each tested for files and then wrote them, without a lock.

**Fix.** `init` and `card-key add` hold a lock on `.lock` in the secrets directory.

**Test.** `ProcessTest.initWaitsForAnotherProcessThatChangesTheSecrets`. Its first version waited 5 s for the command to finish, and passed without the fix on a busy machine. It now looks for the waiting lock, and fails without the fix.

**On real processes.** The script passes: 0 of 5 rounds.

**Cost.** One empty file.
