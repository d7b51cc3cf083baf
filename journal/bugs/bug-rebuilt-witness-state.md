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

**Cost:** The command needs `ca.crt`, and waits 5 s for each witness whose machine does not answer. It cannot tell an
unreachable witness from a stopped one.

**Frozen witnesses:** On real processes the command was accepted beside two witnesses under SIGSTOP. A witness now also counts as running if its admin port keeps a connection open for 1 s.
`AdminServerTest.listsANodeThatAcceptsConnectionsAndDoesNotRespond` fails without that. With it, the command was refused beside them, and accepted once they were stopped.

## The fix let a trial restore's state replace the cluster's

**Found by:** A model-run tester. One witness started with the directory that a trial restore had left. In 2 of 5 starts its state
replaced the running group's, and every store and log replica halted, with its data intact.

**Cause:** A rebuilt state now has a far higher term, and witnesses did not compare cluster ids.

**Fix:** A starting witness whose peer has another cluster's record takes the id of a peer that has completed its own recovery, or else the id with which two of the three started. It discards its own
record if that is the other one, which equals the loss of its disk, and otherwise ignores the peer's. Without such an id the terms decide. A record of 0.2.0 is another cluster's if it would replace one with an id.

The first version counted only recovered peers, so the foreign state still won if two or three witnesses started together.

**Test:** `OperatorCommandsTest.replacesAnotherClustersStateOnOneOfTheStartingWitnesses`. Five of its six cases fail with the first version.

**Rerun:** The tester's script passes: after 4 of 4 starts the cluster kept its state, and no node halted. When all three started together, the first version took the trial's epoch and 5 nodes halted.
Now the cluster kept its state in 2 of 2 starts.

**Cost:** Two optional fields. The foreign state file is overwritten. If two witnesses return together with disks from before a restore, they now outvote the third. The stores then halt with their data intact, and name `rebuild-witnesses`.

**What remains:** A trial's state wins if two witnesses have it, if a second witness starts with an empty disk while the third starts too, or if the trial ended before its cluster had an id. The last is the same as a real rebuild.
`replacesAnotherClustersStateWhileASecondWitnessHasLostItsDisk` is expected to fail.

No rule on the witnesses' disks fixes that. In the test they are the cluster's state, an empty disk, and a state with another id and a higher term. A real restore leaves the same three if one witness keeps its old disk
and another is empty, and there the higher term is right. Only the stores know which id is theirs. Asking them would make the witnesses' recovery wait for the stores, and was not tried. The stores halt with their data intact, and `rebuild-witnesses` ends the fault.
