# F49: a wrong clock at the third location stopped all payments

**Found by:** A model-run tester.

**How it showed:** With their clocks at the year 2000, the witnesses accepted no peer.

**Cause:** Certificates were checked against the system clock, and the agreed time arrives only over those connections.

**Fix:** Node certificates are checked at the agreed time. A clock that precedes a certificate's issue is ignored. So is
an unconfirmed clock by which the node's own certificate has expired. Skipping the check whenever there is no agreed
time was rejected, because every start would accept expired certificates. One case remains: a location restarts with a
clock that is past its peers' expiry but not past its own.

**Test:** `PeerTrustManagerTest`.

**Rerun:** A payment was approved within the 75 s that the script allows.

**Cost:** A certificate that is not yet valid is accepted. Each handshake builds its own validator; not measured.

## Why the remaining case has no fix

A node restarts at system time T. Its own certificate is valid at T, and its peers' have expired by T. There are two causes:

1. Its clock is wrong, and the peers are genuine. It should connect.
2. Its clock is right, and the expired keys are in other hands. It must refuse.

The node's inputs are the same in both. Its disk gives only a lower bound on the time, because it cannot know how long it was
down. Every other source of time is one of those peers, and in the second case that peer states a time at which its
certificate was valid, so a provisional connection with a later check does not help. Any rule that connects in the first case
accepts an expired certificate in the second. The node refuses, which loses no data, and correcting its clock ends the fault.
`PeerTrustManagerTest` keeps the case as an expected failure.

## Check

A model that did not write this proof tried to refute it, by reading. The two causes cannot be told apart, so it holds if a node must never accept an expired certificate.
But the fix above already accepts one while the node's own certificate has expired by an unconfirmed clock, and the failure model has no malicious node. The remaining case is therefore a choice
of security over availability. Skipping the expiry until a time is agreed would remove it. It also needs peers whose certificates expire before the node's own, as after an addition or
during a renewal: `init` issues all of a new cluster's together.
