# A new site authenticated with stale API keys

**Found.** By a model-run tester, on real processes. The sites were cut apart, a key was replaced, and the active site was killed 10 s later.
The valid key got 401 for 11 retries of an approved payment, and the revoked key made 12 payments and 12 refunds.

**Cause.** A gateway served from any complete copy of the merchants, and the edges released their requests before the system shard had a leader.

**Fix.** The copy has an age. Above 1 s, an unknown or disabled key gets 503. A site that starts to serve with a copy older than the 5 s
that are promised for a revocation waits for the system shard, for up to 2 s.

**Test.** `StaleMerchantsTest.refusesAnUnknownKeyFinallyOnlyWithARecentCopy` and `newSiteWaitsForTheRevocationsThatItHasMissed` fail without the fix.
The line of `MerchantSynchronizer` that records the time has no unit test.

**On real processes.** In the tester's script the valid key got 200 for all 124 requests, and the revoked key got 401 for 122 and 503 for 2.

**Cost.** A wrong key gets 503 while the system shard is unreachable. A takeover that follows a cut, or takes over 5 s, also waits for that shard's leader.
If it has none within 2 s, the site serves from its old copy, revoked keys included, because payments must not depend on the system shard.
