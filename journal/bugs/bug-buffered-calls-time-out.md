# Inquiries timed out in the sender's buffer

**Found by.** The model that fixed [the round trip's estimate](bug-round-trip-underestimated.md), when it reran that script on real processes.

**How it showed.** At 1 inquiry a second and a round trip of 200 ms, 4 payments of a backlog were decided, and no further one in the next 50 s. At 150 ms it was 1.
In the simulator the backlog was voided after 8 minutes, approved payments included.

**Cause.** `RateLimitedSender` buffered at least four calls. At an interval of 1.44 s each waited 5.8 s, and the leader waits for a result only for the call timeout and 2 s. It ignored every later result.

**Fix.** The buffer holds the calls of at most a second, and at least one.

**Test.** `DistantAcquirerTest` with 1 inquiry a second fails without the fix.

**On real processes.** In the same minute, 45 payments were decided at each of those acquirers.

**Cost.** None was measured. At the usual round trips, the buffer changes only for limits below 7 calls a second.
