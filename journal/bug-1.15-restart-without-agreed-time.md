# 1.15: one location's wrong clock expired authorizations while a site was down

**Found by.** A model-run tester.

**How it showed.** Site b's clocks were 8 days ahead, site a was lost, and b's store restarted. New payments were dated 8 days ahead, and a minute later 20 of 20 fresh authorizations were voided.

**Cause.** The two remaining locations disagreed, so the witnesses sent no time. Running nodes continued the last agreed one, but the restarted store had only its system clock.

**Fix.** Each witness also sends its continuation of the last agreed time. Only a node without any time adopts that, so a suspended witness cannot move a running node.
A leader that has received no time expires nothing.

**Test.** `ClockQuorumTest.passesTheLastAgreedTimeToANodeThatRestartsWhileNoTwoLocationsAgree` and `PaymentLifecycleTest.authorizationDoesNotExpireByAnUnconfirmedClock`. Both fail without the fix.
The other tests of expiry in that class have no witnesses, and now set the confirmed time themselves.

**On real processes.** The tester's script passes: the dates stay right, and all 20 authorizations are captured.

**Cost.** One optional field. Expiry waits while a leader has no time from the witnesses.

**Left.** If every witness has restarted too, nobody passes the time on, and a restarted store dates payments by its own clock. Nothing expires then.
`keepsTheLastAgreedTimeAcrossRestartsOfAllWitnesses` is expected to fail. Passing the time among the witnesses was not tried, and would not survive their common restart.

**Check of the changed test.** A model that did not write it read `PaymentLifecycleTest.advanceLeaderClock`. It now confirms the time as a witness would. No assertion, offset or wait changed, and a new test covers the unconfirmed clock.

A model-run tester of the fix confirmed it, and showed that the remainder is wider: with two witnesses restarted and the third paused, a restarted store dated payments 8 days ahead.
