# 2.7: pending or failed payments under overload (open)

**Found.** In earlier benchmarks with a slow disk or a starved store; see [admission control](admission-control.md).

**Cause.** F36 does not explain those runs, whose messages were small. One cause now reproduces in a test: a store that
is over 4 s behind commits an intent after the gateway's send deadline. The payment fails as not sent, and a retry in
between sees it pending. That this was the cause in the benchmarks is not established; they were not repeated.

**Fix.** None. Refusing intents while commits lag was considered: it misses the requests that wait in a starved store's
socket, and the intents already proposed, and it would add errors to failures that now cause only a wait. Granting a
never-sent intent again would fix it, but changes P1 and the deadline on which the resolver relies.

**Test.** `AuthorizationTest.retryAfterAStoreBacklogLongerThanTheSendDeadlineIsApproved`, which is marked as expected to
fail.

**Limits.** The card is not charged, and the merchant is told so.
