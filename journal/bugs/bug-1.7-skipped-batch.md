# A delayed close settled a skipped batch twice

A model-run review recorded the risk, and a model-run tester showed it on real processes: a deposed site's close arrived 100 s late, and charged the whole batch again.

## Cause

The id was skipped even if the acquirer refused to empty its parts, and was never checked again. Emptying alone is not enough either: a delayed upload can refill a part.

## Fix

Before a batch is uploaded, each skipped id before it gets one more, empty part. Every earlier close then names too few parts, and is refused. If the id turns out to be
closed, its lines are left out of the upload, and its report is matched with the new batch's. Ids that release 0.2.0 skipped are fenced too, if their lines have not settled yet.

## Tests

`RefusedBatchTest.settlesOnceIfTheCloseOfASkippedBatchIsDelayed` failed before the fix, for a close before and after the next batch.

In the script's rerun, 0 of 9 approvals settled twice.

## Cost

Each withdrawal sends part id 0. A model-run tester showed a regression of the first version: an acquirer that rejects every upload under one id also rejects its fence, so the next batch
waited for `mark-approved`. A terminal-capture close is now announced in the journal first (format 3, one more commit), and for an id without that a refused fence is ignored, unless the ledger has ever had a gap. Such an id keeps any parts that it had, so a later close by hand could still settle them. The test is
`needsNoFenceForABatchIdThatNeverHadACloseCall`. In the rerun of the tester's script, the next batch settled without a command. If a close was sent and the fence is refused, the next batch still waits for that command.
A restore that loses the skip finds the id fenced, and skips it again at the next close.

## A fence that was accepted once

A model-run review found that the next batch waited for `mark-approved` if the acquirer had accepted the fence and refused its repetition. The home shard now stores each accepted fence (format 3, one more commit).
The fence is still repeated, since that finds an id which was closed by hand, but its refusal no longer counts. The two `needsNoSecondFence...` tests of `RefusedBatchTest` failed before.
On real processes, the next batch then settled its 7 approvals without a command. Without the fix it had settled none of 12 after 60 s.

## What stays with the operator

The trigger is a skipped id for which a close was sent, and under which the acquirer has rejected every upload since the skip.

**That id's lines have no automatic fix.** A terminal-capture acquirer has four calls about an id. An upload is rejected, and a status or report call only says that the id is not closed yet. A close, if accepted, would end the matter, but it is
refused, which is why the id was skipped. So no call prevents a delayed close, and none tells a run with one in flight from a run without. A definite response does not either, since the network can copy a request.
Uploading the lines under another id charges twice in the first run, and never uploading them fails to settle them in both. Only the acquirer's staff can tell, which is what `mark-approved` states.

A model-run review that had not written this proof found that it needs a narrower trigger: the acquirer must also keep refusing the close. Lantern never repeats the close of a skipped id, so it waits even
if that would now be accepted. That was not tried. While both calls are refused, the proof holds.

**The next batch's other lines could settle meanwhile.** An attempt left the unfenced id's lines out of the upload, and in the simulator the other lines did settle. It was not kept, because it failed
`uploadsPastAnUnfencedBatchIdOnlyOnTheOperatorsCommand`: no `batch_refused` was raised. By the code, each held line then needs its own `resubmit`, and the id is never fenced or checked again, so
that command can charge twice. The held lines would have to move from batch to batch with a durable record of their id, and a part's content would depend on
when the operator's command arrives. `RefusedBatchTest.settlesWithoutACommandAfterASkippedIdWhoseFenceIsRejected` and `settlesLaterLinesWhileASkippedIdCannotBeFenced` are expected to fail.

**`hasGap()` stays true after a recovery,** which a model-run review questioned. Each use errs to the safe side: more status calls, more empty parts after a mismatch, a fence for an id without a known close, and
stray refunds that wait for an operator if a host's resumed close lacks lines. The search must also keep running, since a gap can grow later. It was left as it is.
