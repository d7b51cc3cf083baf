# 2.7: pending or failed payments under overload

**Found.** In earlier benchmarks with a slow disk or a starved store; see [admission control](admission-control.md).

**Cause.** The send deadline and the wait for a grant both ended 4 s after the gateway's request. An intent that committed
later failed as not sent, and a retry in between saw it pending. The window admits 4,096 requests before it has measured
anything, so a drop of the capacity makes such a backlog.

**Fix.** The resolver and the close rely only on a send within 4 s of the intent's application. A grant now carries the
leader's monotonic time and the intent's age, `LeaderClock` translates them with a bound that is never late, and a payment
waits 20 s for its grant. A full window no longer returns to its largest size during that wait.

| Rejected | Why |
| --- | --- |
| Refusing intents while commits lag | It misses the requests in a starved store's socket, and those already proposed |
| Answering 503 at 4 s, and sending later | It charges after a refusal, and frees the window's slot while the work is still queued |
| Giving an unsent intent to a retry | A retry would start an attempt, and the payment would stay pending until one came |

**Test.** `AuthorizationTest.intentThatCommitsLateIsSent` and `retryAfterAStoreBacklogLongerThanTheSendDeadlineIsApproved`
fail without the longer wait. `LeaderClockTest` covers the bound. The change of the window has no test of its own.

**On real processes.** A preloaded library delayed the journals' `fdatasync` at both sites, behind one edge. The old benchmarks
were not repeated at their size, and the 27 retries that met "pending" during rebalancing remain unexplained.

| Disk | Payments | 402 or 202 | 429 or 503 | Longest wait |
| --- | --- | --- | --- | --- |
| Normal | 3,000 | 0 | 0 | 2.4 s |
| 60 KB/s for 20 s, at 900 payments/s | 18,000 | 0 | 7,094 | 23.9 s |
| 2.5 s for each sync, for 15 s | 750 | 0 | 97 | 15.1 s |
| One sync of 6 s | 600 | 0 | 0 | 7.8 s |

A first run had the hosts' age limit scaled to 6 s, and 274 payments were declined with `processing_error`, the code for a
stale request. A request carries its intent's time, so a limit below 24 s can do that. The table is at the real limit of 60 s.

**Regression.** A model-run tester of the fix left two of four shards without a leader. Their waiting payments held every stream of
acquirers with 100 each, and 244 payments for the healthy shards got 503. A payment now frees its acquirer's slot after 4 s, as it did before, and a late
grant is sent without one. `paymentThatWaitsPastTheSendDeadlineHoldsNoAcquirerSlot` tests that; it was not run without the change, and the tester's script was not rerun.

**Cost.** A payment at a stalled shard can wait 20 s for its 503, where it waited 4 s. Through an edge, which repeats it, the tester measured 47 s against 17 s.
Late sends are outside the gateway's cap on payments in flight, and bounded only by the shards' windows. A gateway that the witnesses list as
isolated, or that loses its lease, still gives up at 4 s. A grant is about 20 bytes longer. Old nodes ignore the new field.

**Left.** The payment still fails, without a charge, after a stall of over 20 s, or of over 4 s if its shard changes leader or its
acquirer begins to drain. `retryAfterAStallLongerThanTheGrantTimeoutIsApproved` is expected to fail.

## Regression: late grants exceeded an acquirer's streams

**Found.** Another model-run tester sent 400 payments/s on one loop to one acquirer with 100 streams a connection, and stalled every journal for 12 s, twice.
The second stall gave a final 402 to 2,101 and 1,735 of 6,000 payments in two runs, and to none with a limit of 10,000 streams.

**Cause.** Every 4 s of a stall, another set of payments freed its slots. All were sent at once, and the connector dropped a call after 2 s in its queue.

**Fix.** `OverduePayments` counts them. A new payment for a shard that has any is routed only if it fits in the streams together with them. Otherwise it gets
no intent, and a 503. Other shards' payments ignore the count, so the first regression does not return. An authorization also waits for a stream until its send deadline.

**Test.** `AuthorizationTest.backlogOfAStalledShardFitsInTheStreamsOfItsAcquirer`, `HttpConnectorTest.countsOverduePaymentsAgainstItsStreams` and
`keepsASaleQueuedUntilTheSendDeadline` fail without the fix. `backlogOfAStalledShardTakesNoStreamFromOtherShards` guards the other shards.

**On real processes.** The same load, with both sites' disks hung twice for about 12 s; one run of each build, and no retry by the client:

| Build | Stall | 200 | 402 | 429 or 503 |
| --- | --- | --- | --- | --- |
| Before | First | 2,562 | 0 | 3,438 |
| Before | Second | 4,902 | 985 | 113 |
| After | First | 2,086 | 0 | 3,914 |
| After | Second | 3,126 | 0 | 2,874 |

**Cost.** More retryable refusals during a stall at an acquirer with a stream limit. Shards that stall one after another can each add 4 s of their payments to the backlog.
