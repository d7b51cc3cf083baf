# Closing a large batch at a distance

## Problem

With a round trip of 200 ms to the acquirer, 591,000 lines took 175 s to submit. Two steps grow with the batch and start only at the drain. The upload
sends four parts of about 500 lines at a time. The list is read in serial pages of 2,000 lines. Each manages about 10,000 lines a second, so 30 million lines need 100 minutes,
against a margin of 5. The simulators had hidden this by answering batch calls at once. They now take 200 ms.

## Options

| Option | Result |
| --- | --- |
| More parts in flight | Not built. 30 million lines in 2 minutes are 250,000 a second, on a gateway loop that also serves payments, and the list stays serial |
| Upload during the day, with the progress in the gateway's memory | Not built. A takeover shortly before the cutoff would repeat the day |
| Upload during the day, with a checkpoint at each shard | **Chosen.** One journal command for up to 20 parts |
| Check the list during the day, from a stored cursor | Not built. A line can become visible behind a cursor, and the close would then rely on that cursor |
| Close first, and read the list afterwards | **Chosen for large terminal-capture batches.** Strays are in no part, so they cannot settle, and the closed lines leave the list |

## A wrong first version

The first version kept the order of a batch's lines: adopted and resubmitted lines first, then the records. A line that an operator adds during the day
then shifts every later part. If an early part arrived after its replacement, one line would be in two parts, and equal prices could hide that from the totals.
The model acquirer's rule that a part never changes pointed this out before any run. From format 4 the added lines come last, and an adopted approval is always an added line.

## Figures

| Run | Result |
| --- | --- |
| Simulated, 6,000 payments, also with a takeover before the close | Each line is sent once |
| Separate machines, a close on command, about 740,000 lines of acquirer `a` at 230 ms | Submitted and reconciled 36 s after the drain, and settled after 127 s. It was not near a cutoff, so up to 5 minutes of lines were unsent |
| The same run, host `d`, about 440,000 lines | 59 s, of which 17 s are the wait for late requests |

A day of 30 million was not run.

## What remains

The rates below were later raised by [pipelining and ranges](close-in-ranges.md).

- A host that compares totals is now closed before its list too ([authorize-then-capture.md](authorize-then-capture.md)). At any other host the list must be complete before the close,
  because a stray refund settles. Above about 2 million lines that misses a margin of 5 minutes (by the rate above).
- The final report is also read serially, so 30 million lines settle about 50 minutes after the close.
