# An edge passed on the new site's first 503

**Found by.** A model-run review, from reading.

**Cause.** An edge repeats a serving gateway's 503 for 4 s. A call that was refused just before a takeover used up that time while it was held.

**Fix.** The 4 s start again after a new epoch, or a time without a serving gateway.

**Test.** `EdgeDispatcherTest.doesNotCountAHoldAsPartOfALastingRefusal`, which fails without the fix. It was not shown on real processes.

**Cost.** While gateways keep pausing, a lasting refusal reaches the merchant after up to 30 s.
