# No takeover completes while a replaced witness leads and another has the previous file

**Open.**

**Found by:** a model-run tester, on real processes.

**How it showed:** in the `third` layout, the leading witness was replaced while it ran, and one of the other two had not received the new file. The status named no obstacle.
After the loss of site a, no payment was approved in 45 s. Payments resumed 1 s after the late witness got the file.
With the new file on the replaced witness the phase stayed `revoking` (2 of 3 runs). With the previous file no gateway got a lease, and the status said `served` (2 of 2).

**Cause:** the replaced witness keeps leading, with the late one as its majority. The updated witness ignores it, and the late one refuses pre-votes while it has a leader.
`WitnessGroup.advanceCommit` counts the leader's own disk although its configuration lacks it, while `ClusterHealth.haveLeasesEnded` and the gateways count only configured witnesses.
`WitnessLeaderPlacement.updateSuccessor` hands over only in the `spread` layout.

**Suggested fix:** a witness whose configuration lacks it steps down and never campaigns. Apply the handover of rule W2 in every layout. Report a live gateway without a lease as `not_served`.

**Tests:** in `WitnessMembershipDefectTest`, `takesOverWhileTheReplacedWitnessLeadsAndAnotherHasThePreviousFile` and `takesOverWhileTheReplacedLeaderAndAnotherWitnessHaveThePreviousFile` are expected failures.
Both pass if every node gets the file.
