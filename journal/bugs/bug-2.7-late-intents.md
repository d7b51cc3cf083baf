# 2.7: pending or failed payments under overload

**Found.** In earlier benchmarks with a slow disk or a starved store; see [admission control](../admission-control.md).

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

## A change of leader, or a drain, during the stall

**Found.** Both were known limits of the first fix, which gave such a grant no timing.

**Cause.** Another replica may have applied the intent long before the new leader, and as a later leader would resolve it that much sooner. A host got no late sale
once its margin had begun, however far off its cutoff was.

**Fix.** A gateway whose grant leaves no time asks for a renewal. That command restarts the intent's age, and its batch's idle time, on every replica, so the send again
follows the application by at most 4 s everywhere. It is refused during a drain, because a close assumes that no deadline starts after it. A host takes a payment that was
admitted before its drain if half of the margin remains once it lists the payment. The attempt still sends once, in its epoch, and only while the intent is not in doubt.

**Test.** `AuthorizationTest.intentThatANewLeaderCommitsLateIsSent` at 6 and 19 s, `renewalRestartsTheAgeOfAnIntentOnEveryReplica` and `LateIntentTest` fail without the fix.
`replacedAttemptKeepsItsOwnDeadline` asserted the bug. It now has a draining acquirer, where the old deadline still applies, and the same assertions.

**On real processes.** 25 payments/s through the edges, with both sites' disks hung; one run in each cell:

| Fault | Before | After |
| --- | --- | --- |
| A stall of about 6 s, and a store of the active site killed | 43 of 413 failed | 0 of 416 |
| A stall of about 7 s across the start of the drain margin | 26 of 445 failed | 0 of 450, and every batch closed without an exception |

A first pair of runs with a killed store, and stalls of 15 and 16 s, was no comparison: one had a takeover, and in the other 28 payments exceeded an age limit that was scaled to 6 s.
The first row ran without age limits.

**Cost.** The renewal needs format 3, and takes one more commit for each late payment. While a renewed payment is open, later ones of its shard can become overdue later.
A host can get payments in the first 24 s of its margin.

## Open

| Case | Why it stays | Expected failure in `AuthorizationTest` |
| --- | --- | --- |
| A stall of over 20 s | See below | `retryAfterAStallLongerThanTheGrantTimeoutIsApproved` |
| A new leader during a drain, or a commit near a host's cutoff | The sale could settle before its duplicate can be voided. Moving a committed intent to another acquirer or batch was not tried | `lateIntentThatItsAcquirerCannotTakeIsApproved` |

**Failed attempt.** The gateway waited for a grant for as long as it had its lease. In simulation, payments were then approved after stalls of 25 and 45 s. After 70 s the host declined
the payment, whose intent was older than its age limit, so the limit only moved. No request got an answer during a stall, and `leaderWithoutConfirmationNeverAnswersPending` failed.
It was reverted. Freeing the key of an unsent payment was not built: that payment is already listed, and its event would say that the key had failed before a retry charged it.
