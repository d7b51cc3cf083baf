# Changes that wait for the archive

All tests and measurements here were model-run.

## Problem

A restore finds the gap's payments at the acquirers. A detachment, a redaction, a changed bank account, an adjustment or a revocation leaves no trace there,
so a restore undid it although it had been answered: a detached card paid again, and a payout could go to an old account. [No restore can tell](bugs/bug-1.11-unrecoverable-data.md),
so the only fix is to answer later. Three commands already did, by polling the archive's age at the witnesses.

## Options

| Option | Added wait | Result |
| --- | --- | --- |
| Let the gateways poll the age, as those commands do | About 4 s, as measured for them | Rejected: a shopper waits for the removal of a card |
| Take the archiver's next read as its confirmation | 1 to 2 s, by arithmetic | Not built |
| The archiver reports its index in a request that the leader holds, and answers when a change waits | See below | **Chosen** |
| Fail the request if the archiver does not confirm | | Rejected: the change is in effect, and the retry of a deletion without a key gets 404 |

A new leader cannot know whether an archiver runs, so the witnesses put that in the view. A cluster without one sends no further message.

## Evidence

`ArchiveBarrierTest` covers the wait, the archiver's wake-up, a new leader and the timeout.

On a sandbox, after a takeover, six changes ran at once: a detachment, a deletion, a redaction, an adjustment, a change of a bank account and the disabling of a merchant. The archiver was killed when the last had been answered,
and every disk was erased. The restored cluster had all six (one run). A second run, without the takeover, had all six too.
The previous code, in that second scenario, lost the redaction (one run).

With a load average near 130, a detachment took 293 to 360 ms before the archiver started (3 requests), and 529 to 593 ms while it ran (4 requests). The sandbox adds no delay to the archiver's link.

## What remains

- Nothing waits while the archiver is stopped or over 15 s behind, and a wait ends after 4 s. The gateway logs the latter, and the client is not told.
- `adopt-survivors` uses no archive, so its gap still loses these changes.
- An erasure waits for every payment shard, so one shard without a leader delays it by 4 s.
- The three commands keep their own wait, because it can warn the operator.
