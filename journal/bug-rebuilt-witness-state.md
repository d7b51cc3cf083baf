# An old witness disk undid `rebuild-witnesses`

**Found by:** A model-run tester.

**How it showed:** One witness returned with a disk from before the rebuild. In 2 of 6 returns its state replaced all three, the
status stayed healthy, and no takeover followed the loss of site a.

**Cause:** The rebuilt state had proposal term 0, and proposals are ordered by term first.

**Fix:** Its term is the epoch times 10^9, plus the command's Unix time in seconds, which orders two rebuilds with one epoch. It
would now also replace the state of a working group, so the command is refused while a witness answers.

**Test:** `OperatorCommandsTest.prefersARebuiltStateToAWitnessDiskFromBeforeTheRebuild` fails without the fix.

**Rerun:** The tester's script passes: 4 of 4 returns kept the rebuilt state, and site b approved 2.6 s after the kill. The command
was refused beside running witnesses.

**Cost:** The command needs `ca.crt`, and waits 5 s for each witness whose machine does not answer. It cannot tell a frozen or
unreachable witness from a stopped one.

## The fix let a trial restore's state replace the cluster's

**Found by:** A model-run tester. One witness started with the directory that a trial restore had left. In 2 of 5 starts its state
replaced the running group's, and every store and log replica halted, with its data intact.

**Cause:** A rebuilt state now has a far higher term, and witnesses did not compare cluster ids.

**Fix:** A starting witness discards its record if a peer that has completed its own recovery has another cluster id. That equals
the loss of its disk. Peers that are still recovering do not count, because after a restore the one that differs can be the newest.
If two or three witnesses start together, the foreign state can therefore still win. The stores then halt, and name `rebuild-witnesses`.

**Test:** `OperatorCommandsTest.replacesAnotherClustersStateOnAWitnessThatJoinsTheRunningGroup`. It was not run without the fix.
`replacesAnotherClustersStateWhenAllWitnessesStartTogether` is expected to fail.

**Rerun:** The tester's script passes: after 4 of 4 starts the cluster kept its state, and no node halted.

**Cost:** One optional field. The foreign state file is overwritten.
