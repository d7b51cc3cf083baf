# Refused batches, withheld payments, and refunds that a lost history paid

Three faults remained after [the first work on stuck closes](stuck-closes-and-lost-history.md). The
options below were compared by reasoning, and only the chosen ones were built.

## A refund that a lost history settled

The restored ledger has the refund in doubt, gets no answer, voids it and queues it again. An acquirer
that answers every void with "accepted" hides that the refund had settled. Only the `stray_refund`
exception of the final report held the refund back, so closing it paid the refund twice. Three of the
four cases of the new test did; in the fourth the refund stayed pending.

| Option | Why not, or why |
| --- | --- |
| Inquire after the void, as for a host | The first guess. But the refund is voided because inquiries fail. If they still do, the operator gets `void_refused`, and `mark-failed` pays twice as well. |
| **Approve the queued refund when a final report lists one of its attempts** | Chosen. It needs no call, and the order is certain: such a refund waits for the search of the gap, which starts after every closed batch is matched. |

The same command also released a queued refund behind an `unrecorded_transaction`. There the line names
no payment, so nothing can be adopted automatically. `close-exception` is now refused while a pending
refund has that amount, and `mark-approved` is the explicit way out.

The simulator missed both, because its checker excused every stray in a gap and its operator closed no
exception. It now bounds each charge's settled refunds by the merchant's requests, gap or not.

## A batch that is never accepted

The cause is in a line or in the batch id, and no one remedy covers both. Moving the batch carries a bad
line along. Leaving lines out does nothing for a bad id.

- A rejected part is bisected under its own part id, which an upload replaces without other effect.
- Totals below the upload's are accepted the second time. The close still names the number of parts, so
  it settles a subset of the upload. Higher totals could overcharge, and need an operator.
- Anything else is repeated until the next close is due, and then the id is skipped. Skipping after the
  first minute would make merchants wait a day for a short fault.

A skipped batch is matched as a recovered batch with an empty report, so no new kind of posting exists.
Skipping adds two ways to settle a line twice:

| Danger | Guard |
| --- | --- |
| A close of the old id arrives late | The parts are emptied first. After the skip commits, the coordinator waits two call timeouts and inquires again. |
| A restore loses the skip, finds the id open, and submits it | After a gap, the three following ids are inquired about too. That is why at most three consecutive ids are skipped. |

With refused batches, restores and call faults together, 84 of 400 schedules failed at first: a mismatch
after a gap uploaded up to 16,384 empty parts for each shard, and the next close passed meanwhile. Equal
totals now limit that to 64, and 300 of 300 passed.

A final report that never arrives still delays later closes. Settling without it would post no fees and
hide every difference.

## A payment that was open at the gap and gets no answer

It was failed without a void. A merchant who held the approval then saw `failed`, and nothing could
repair that.

| Option | Why not, or why |
| --- | --- |
| Rewrite the record on adoption | Breaks P2, and the storage, audit and events all rely on records that never change. |
| Adopt it under a new id | The merchant's id stays failed, and captures and voids need the acquirer's reference. |
| **Keep it pending, outside any batch** | Chosen. It uses the state of a deferred operation with its own attempt still open, so nothing sends it again (P1). |

This is an exception to the ten minutes of P6, only after a loss of data. It is at least as safe: no void
is sent in either design, and a merchant is no longer told of a failure while the customer's charge stands.

## Copies in an ISO inquiry

A review held that ISO inquiries return one transaction id, so that the resolver cannot choose between
copies. They do not: a 0610 carries the same document as the HTTP response, with every approval. A test
now pins that, and the requirements for a new acquirer name it.
