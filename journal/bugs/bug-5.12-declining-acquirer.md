# 5.12: an acquirer that declined everything kept its weight

**Found.** It was a recorded weakness of [routing](../acquirer-routing.md), as was that retries use up a breaker's probes.

**Cause.** A decline counted as a healthy answer. A retry reserves an acquirer before its shard recognizes the key.

**Fix.** After 100 declines in a row on a loop, `DeclineMonitor` permits one payment a second until one is approved. It is only
a preference, so a merchant's bad cards can refuse nobody's payment. A reservation without a grant returns its probe.

**Test.** `WeightedRouterTest.prefersAnotherAcquirerToOneThatDeclinesEverything`, `probesADecliningAcquirerUntilItApproves` and
`repeatsAProbeThatARetryReserved` fail without the fix.

**On real processes.** With one of two acquirers declining, 105 of the first 300 payments were declined, and 5 of the next 240.
After it recovered it got 39 of 80. The probes of retries were shown only in the test.

**Cost.** A run of bad cards can take a healthy acquirer out of a loop's routing until its next approval.
