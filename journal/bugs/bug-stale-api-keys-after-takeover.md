# A new site authenticated with stale API keys

**Found.** By a model-run tester, on real processes. The sites were cut apart, a key was replaced, and the active site was killed 10 s later.
The valid key got 401 for 11 retries of an approved payment, and the revoked key made 12 payments and 12 refunds.

**Cause.** A gateway served from any complete copy of the merchants, and the edges released their requests before the system shard had a leader.

**Fix.** The copy has an age. Above 1 s, an unknown or disabled key gets 503. A site that starts to serve with a copy older than the 5 s
that are promised for a revocation waits for the system shard, for up to 2 s.

**Test.** `StaleMerchantsTest.refusesAnUnknownKeyFinallyOnlyWithARecentCopy` and `newSiteWaitsForTheRevocationsThatItHasMissed` fail without the fix.

**On real processes.** In the tester's script the valid key got 200 for all 124 requests, and the revoked key got 401 for 122 and 503 for 2.

**Cost.** A wrong key gets 503 while the system shard is unreachable. A takeover that follows a cut, or takes over 5 s, also waits for that shard's leader.
If it has none within 2 s, the site serves from its old copy, revoked keys included, because payments must not depend on the system shard.

## A delayed response made the copy look fresh

**Found.** By a model-run reading of the fix.

**Cause.** The copy was dated when the system shard's response was handled. A response that had waited in a paused gateway counted as new.

**Fix.** The copy is dated when the request was first sent.

**Test.** `MerchantSynchronizerTest.countsTheDelayOfAResponseTowardsTheAge` fails without the fix.

**On real processes.** A gateway was paused for about 1.3 s with a response in its socket, while a key was replaced. After six such pauses, the new key got 401 for 38 of 60 requests.
With the fix it got no 401, and 503 for 30.

**Cost.** The copy counts as one round trip older.
