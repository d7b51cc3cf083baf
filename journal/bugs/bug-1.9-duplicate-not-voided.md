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

## The sweep

An inquiry lists every approval under a reference, and a reversal can name one of them by its id. So each shard leader now inquires once about every decided payment,
when it is older than a minute or the age limit, plus the call timeout and the visibility lag. It proposes the void of each other approval, which the journal checks again as it does for a listed stray.

The gateway with the acquirer's duty starts a round every 2 s: always at an acquirer without a list, with half of the inquiry limit, and at a host while its list call fails, with 90%.
The inquiries go through the paced sender at the lowest priority. No round starts during a recovery hold or the search of a gap, which paces its own inquiries.

`ResolutionTest.voidsTheCopyOfAnApprovedRequestAtAnAcquirerWithoutAList` was expected to fail before. `InquirySweepTest` covers a takeover, refused inquiries, the priority and a hold.

A model-run tester saw, by reading, that the first version stopped for good once its backlog held only payments whose inquiries always fail. Each round now takes at least one further payment,
whose answer lets those be dropped after 10 failures. `continuesPastPaymentsWhoseInquiriesAlwaysFail` fails without that.
That was only a partial fix: beyond the backlog, each such payment delayed a shard's sweep by a round. With 426 of them in two shards, 10 of 10 later copies
were still live when the tester's script ended.

Retries now have their own queue, and further payments get at least half of each round. `keepsHalfItsRateBehindPaymentsWhoseInquiriesAlwaysFail` fails without that.
In the same script, with 423 such payments, 0 of 9 later copies stayed live. The cost is that an outage fills the queue sooner, and that its oldest payments are then retried at half the rate.
A shard with 10,000 retries again takes one further payment a round, and with 20,000 none, which bounds the memory. No test shows that limit, since it takes 10,000 payments in each shard.

On real processes, with a takeover before the inquiries, 190 of 190 copies at `c` stayed live without the sweep, and 0 of 196 with it. No approval was voided, and no call was rate-limited.

It costs `c` up to 50 inquiries a second for good, and each leader a scan of at most 2,048 records in a round. The position is not stored: a new leader starts 10 minutes back,
so it repeats inquiries, and skips any older backlog. Refunds are not covered.
An outage of inquiries for 11 minutes and a takeover thus leave a copy live: `voidsACopyAfterALongOutageOfInquiriesAndATakeover` is expected to fail. Storing the position in the journal was not attempted.

## Still open

A history with an unanswered copy and one without differ only at the acquirer, so finding the copy takes a call about each payment.
By the profiles, `c` gets 20% of the traffic, and allows 100 inquiries and 150 reversals a second.

| Case | What the limits leave |
| --- | --- |
| The copy's response arrives, or the payment was in doubt or rejected | Voided today |
| The original was approved | One inquiry each, since a reversal by reference would also hit the original. The limit allows 500 payments a second in all, of which the sweep covers 250, against a peak of 12,000. An hour at the peak needs a day's inquiries |
| The original was declined | The same inquiry, or one reversal each. 5% of the peak is 120 a second, 80% of the reversal limit |
| It was answered with 429 or 401 | The same, at an acquirer that is refusing calls |
| The copy arrives after that call | Nothing: no number of calls covers an unbounded delay at an acquirer without an age limit |

No fix therefore exists at the peak, or for a late copy. `InquirySweepTest.voidsACopyThatArrivesAfterTheInquiry` is expected to fail.

A model-run review that had not written this proof checked it against the simulator's calls, and found no hole. The final report lists only what was uploaded, an inquiry names one
reference, and a reversal by a guessed id is limited too. It assumes the configured weights: an operator can give such an acquirer no more payments than the sweep covers.
