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
