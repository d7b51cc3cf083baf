# F57: commands failed during a rotation of the admin token

**Found by.** A model-run tester of a7cef10.

**How it showed.** `status --wait-healthy` and `switchover` failed between the restarts.

**Cause.** A node read the hash once, and a client gave up at the first 401.

**Fix.** Nodes reread the hash every second. A client tries the other nodes after a 401.

**Test.** `AdminServerTest.adoptsARotatedTokenWithoutARestart`, which fails without the fix.

**On real processes.** The script passes.

**Cost.** The old token ends when the file is copied, and no longer at the restart.
