# Settling when an item is stuck, or when the ledger has lost history

## Problem

An independent review broke settlement in two ways, both with the simulator and the second also with
real processes.

- A close was a chain of waits, and reconciliation came last. One refused cancellation, or 19,000
  ordinary ones, put it after the host's cutoff, and 44 duplicates settled. A close on command had the
  next day's cutoff as its only deadline, so one refused void drained a host for ever.
- The ledger took its own history as complete. After a restore the next close found its batch id closed
  and skipped the upload, so 48 of 60 new approvals never settled. Every unknown reference counted as a
  stray, so 30 legitimate sales were refunded.

## The order of a close

A close is now a loop that runs the first step that is due. A host's first reconciliation waits only for
the visibility bound.

Reconciling early has a cost. After 10,000 payments are voided by reference, the list shows all of them
as strays, and a second void by id for each would double a backlog that was sized to just meet the
cutoff. A pass therefore skips references whose void is queued, until those voids stall for 20 s.

| How to end a wait | Why not, or why |
| --- | --- |
| The cutoff only | The old design. A close on command can be a day from it. |
| A timeout on the clock | An outage uses it up, and the close then makes the host settle strays that it would have voided a second later. |
| Give up the close and reopen the batch | Never charges anybody early, but needs a step backwards in every shard, and a delayed drain command would leave one shard draining. |
| **A timeout that runs only while the acquirer answers** | Chosen. A probe every 2 s advances it. A close on command gets the time of a scheduled one. |

The price: a close on command at a host that refuses a sale's void for the whole drain margin settles
that sale, and refunds it. Waiting for the cutoff might have avoided the charge.

These options were compared by reasoning. Only the chosen one was built.

## A batch id that is already closed

| Option | Why not, or why |
| --- | --- |
| Submit under a later id, and map ledger batches to ranges of the acquirer's | Two numberings for operators, and shards that were restored to different batches need different maps. |
| Refuse to close until an operator repairs it | Safe, but every merchant waits. |
| **Match each closed batch as it is, and move what it lacks to the next** | Chosen. If the next is closed too and lists the line, it simply matches. The same move is the `resubmit` command. |

A moved line is a row in the general table and one transfer in the ledger. A new kind of record would
have let the audit recompute the transfer, but every reader of records would have had to know it.

The coordinator used to follow shard 1, on the assumption that a step reaches it last. Independent
archives break that. It now works on the lowest batch of any shard.

## The gap

Rule S4 voided every unknown reference. S5 replaces that part, and is at least as safe: every stray of
this ledger has an intent (P1), so it is still voided. An unknown reference can only come from lost
entries or another system, and now has an open exception until an operator acts.

- The search runs during the hold, because an idempotency key can be restored only while no intent is
  being admitted, and because new payments then never join a batch that is already closed.
- A recovered batch refunds nothing by itself, even a proven stray. The lost history may have refunded
  it, and a refund is not deduplicated.
- An acquirer without a list is searched by inquiry, since references are consecutive in each shard.
  The first version asked about one reference at a time in each shard, and had not finished after two
  minutes. The second ran at half the inquiry limit, and took 135 s for a gap of about 50 s at 200
  payments/s, because four fifths of its inquiries concerned other acquirers. It now skips what other
  reports have listed. Both timings come from an overloaded machine.
- In 4 of 150 multi-day schedules a capture from the gap was reversed. I guessed that a retried
  cancellation had been accepted after the restore. That was possible, and is now refused, but the
  schedules still failed: the resolver had taken a partly captured authorization for a partial approval.
- The same simulator found two more. A capture that had moved to the next batch was uploaded again,
  although the recovered batch had settled it. And parts that the lost history had uploaded made every
  close mismatch; a mismatch now replaces four times as many further part ids with empty parts.

## Refunds of stray charges

They were sent inside the match, five times a second apart, so a 10 s outage failed all of them. They
are now rows of the shard, and only a decline ends one. Unlimited attempts need a guard that five did not
seem to: an attempt with an unknown result may have been paid, so the next waits for its void, and a void
that comes too late counts as the refund.

The limit of 1,000 for each batch is a judgement, not a measurement. It is a tenth of the payments in
flight at peak, and the operator's `void` releases the rest.
