# The copy of a rejected request was never voided

## Symptom

It was a documented limit, and a model-run tester showed it on real processes. Acquirer `c`, which has no list,
rejected a request and approved the network's copy. The payment failed, and the approval stayed live.

## Cause

A rejection became `NOT_SENT`, which queues no void.

## Fix

At an acquirer without a list, the leader decides a rejected payment as `VOIDED`. That queues a void by reference,
which is watched if it matches nothing.

## Test

`ResolutionTest.voidsTheApprovedCopyOfARejectedRequestAtAnAcquirerWithoutAList` fails without the fix. In the script,
0 of 19 failed payments keep an approval.

## Cost

Each such rejection costs a reversal, and usually a watch until the next batch has settled.

A model-run tester saw, by reading, that 30% of rejections at the peak would exceed the reversal limit, and the queue
would grow without a bound. The leader therefore queues these voids only while the shard's queue is below its share of
one minute of reversals, 9,000 for `c`. `queuesAboutAMinuteOfVoidsForRejectedPayments` tests that. Watched voids
and those of other acquirers count too. Beyond that many rejections in a day or two, or during such a backlog, copies
are again not voided.

## Still open

Nothing reveals the copy of a request that was approved or declined, if the copy's response does not arrive. Finding
it takes one inquiry for every payment, or one reversal for every decline. By the profiles, `c` gets 20% of the
traffic and allows 100 inquiries a second, or 8.6 million a day. At the peak of 12,000 payments a second it gets
2,400, and an hour of that uses a whole day's inquiries. At 10 million payments a day the 2 million inquiries would
fit, with 23% of the limit and a durable sweep of every payment. So the limit rules out a fix at the peak, but not at
the average rate. That sweep was not built.

A request that was answered with 429 or 401 is not voided either, because an overloaded acquirer would then get a
watched void for each. `voidsTheCopyOfAnApprovedRequestAtAnAcquirerWithoutAList` shows the open case, and is expected
to fail.
