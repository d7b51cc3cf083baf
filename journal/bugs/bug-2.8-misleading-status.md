# 2.8: the status misled about a cut witness and a wrong shard count

**Found by:** A model-run review.

**How it showed:** A follower witness that was cut off from a site reported the site as failed. A node with another
`payment_shard_count` only "sends no reports".

**Cause:** Reports were relayed only to the leader. The shard count was checked before TLS, when the peer has no name yet.

**Fix:** A report is also relayed to each witness that its sender lists as silent. Edges' reports are not relayed. The count is
checked after authentication, and the status shows the refusal as the node's fault.

**Test:** `ServiceDiagnosisTest.followerThatIsCutOffFromTheActiveSiteReportsNoOutage`, and `PeerTransportTest`.
`restartedWitnessGivesNoStatusBeforeTheFirstReportsArrive` withheld reports with a cut, so its setup now also stops the relays.

**Rerun:** The status said `has payment_shard_count=4 instead of 3`. A follower that was cut off from the active site's store
and gateway reported payments as served (one run each).

**Cost:** Two more copies of each report while a witness is down or cut off, and a TLS handshake a second for each link of a
refused node.
