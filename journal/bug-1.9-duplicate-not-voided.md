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

A history with an unanswered copy and one without differ only at the acquirer, so finding the copy takes a call about each payment.
By the profiles, `c` gets 20% of the traffic, and allows 100 inquiries and 150 reversals a second.

| Case | What the limits leave |
| --- | --- |
| The copy's response arrives, or the payment was in doubt or rejected | Voided today |
| The original was approved | One inquiry each, since a reversal by reference would also hit the original. That covers 500 payments a second in all, and 4% of the peak of 12,000. An hour at the peak needs a day's inquiries |
| The original was declined | One reversal each. 5% of the peak is 120 a second, 80% of the limit, before any watch |
| It was answered with 429 or 401 | The same, at an acquirer that is refusing calls |
| The copy arrives after that call | Nothing: no number of calls covers an unbounded delay at an acquirer without an age limit |

No fix therefore exists at the peak, or for a late copy. At 10 million payments a day, a durable sweep of every payment would find the
punctual copies with 23% of the inquiry limit. That is a new mechanism, and it was neither built nor tried.
`voidsTheCopyOfAnApprovedRequestAtAnAcquirerWithoutAList` is expected to fail.
