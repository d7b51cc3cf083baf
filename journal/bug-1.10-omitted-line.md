# A line that the acquirer left out waits for an operator

A model-run review recorded this limit: a rejected or uncounted line becomes `missing_from_report`, and settles only after `resubmit`.

## Cause

The match cannot tell a line that was left out from one that the acquirer settles in another batch. Resubmitting the second kind would charge twice.

## Fix

**Still open.** An automatic resubmission needs a durable record of the lines that the close left out, which was not built.

One cause of it is fixed. A model-run review suspected that 5xx and timeouts counted as rejections of a line, and a simulator test confirmed it. They now fail the upload, which is repeated.
They blame a line only in a refused batch that follows a skipped one, so that a line which always causes an error cannot stop settlement.

## Tests

`RefusedBatchTest.omitsNoLineBecauseOfServerErrors` failed before the fix. `settlesARejectedLineOnceTheAcquirerAcceptsIt` is expected to fail.

Neither was run on real processes.

## Cost

A line that always causes a 5xx delays its whole batch until the id is skipped.
