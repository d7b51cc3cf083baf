# 2.9: an adopted authorization delayed the expiry of later ones

**Found by** review.

**Cause.** The scan for expired authorizations ends at the first that is too new, and an adopted one has an old reference but the time of its adoption.

**Fix.** It expires no later than the next authorization of its shard. That one was created after it, so it still has its 7 days.

**Test.** `PaymentLifecycleTest.adoptedAuthorizationDelaysTheExpiryOfNoLaterOne`.

**Rerun.** With all clocks 7 days and an hour ahead, 12 lost authorizations were adopted. All 20 later ones expired within 70 s of the release.

**Cost.** Format 3. Authorizations that release 0.2.0 adopted keep their time.
