# Adding an acquirer reopened every old gap

**Found by** a model-run tester. In a cluster that had once had a recovery hold, the stores restarted with a new acquirer. Captures, cancellations and refunds of older payments at an acquirer
without a list then got 503, until a gateway had searched the new one.

**Cause.** The fix of [1.3](bug-1.3-search-resumes.md) waits for every configured acquirer, and a new one has searched no gap.

**Fix.** Once the search and the hold have ended, the leader commits the names of the configured acquirers. Until the next recovery, only those count. The names are not taken at the gap itself, because an acquirer that
an operator adds during the hold can have lost transactions, and because gaps of 0.2.0 need them too.

**Test.** `GapSearchTest.acceptsACaptureWhileAnAcquirerIsAddedAfterTheSearch` fails without the fix.

**Rerun.** The tester's script passes (one run).

**Cost.** Format 3: a command and a field of the image. An acquirer that the lost history used must be configured before the hold ends, or these requests do not wait for its search.
