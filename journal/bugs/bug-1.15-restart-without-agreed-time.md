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

**Check of the changed test.** A model that did not write it read `PaymentLifecycleTest.advanceLeaderClock`. It now confirms the time as a witness would. No assertion, offset or wait changed, and a new test covers the unconfirmed clock.

A model-run tester of the fix confirmed it, and showed that the remainder is wider: with two witnesses restarted and the third paused, a restarted store dated payments 8 days ahead.

## After a restart of the witnesses

**Cause.** Only the witnesses passed the last agreed time on, and they lost it in a restart.

**Fix.** Every node reports its continuation too. A witness without its own passes on the latest of the last second, because a suspended node or a delayed report can only be behind.
These times are no votes, and a node that already has a time ignores them.

**Test.** `ClockQuorumTest.keepsTheLastAgreedTimeAcrossRestartsOfAllWitnesses` and `keepsTheLastAgreedTimeWhileTheOnlyWitnessThatHasItIsPaused` fail without the fix.

**On real processes.** After three witnesses and then a store had restarted, a payment's date was right within 2 s. Without the fix it was 8 days ahead (one run each). The paused witness was run only in simulation.

**Cost.** One optional field in each report.

**Left, and why it has no fix.** If all remaining nodes are down at once, no monotonic clock spans the outage. They start with two times, T and T + X. Either the first is right, or the outage was X longer and
the second is right. A stored time is only a lower bound, and a stored error is void once a clock has been corrected or has failed during the outage. A store then uses its own clock, and expires nothing.
`keepsTheLastAgreedTimeAcrossASimultaneousRestartOfAllNodes` is expected to fail.
