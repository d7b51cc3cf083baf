# Disputes

## Problem

A chargeback could not be booked, so a balance overstated what its merchant was owed. A report can repeat a notice, two sites can read it, and a restore can lose any part of what was booked.

## Options

| Question | Option | Result |
| --- | --- | --- |
| Where notices come from | Lines of a batch's final report | Not built. They would enter the digests and totals that prove a report complete, and wait a day |
| | A report of its own, with a cursor | **Chosen** |
| What prevents a second debit | The cursor | Not enough: a page is committed at each shard separately, and an acquirer can repeat a notice |
| | An idempotency key for each notice | Not built. It does not stop an old status that follows a newer one |
| | The dispute's id and status in the payment's state, with a status that only rises | **Chosen.** The refund rule reads the same value |
| Where the cursor is | At one shard | Wrong after a restore, because shards lose different amounts |
| | At every shard, and a read starts at the lowest | **Chosen.** A page with notices costs one command at each shard |
| A refund of a disputed charge | Refuse every one | Not built. A partial dispute would block the rest |
| | Refuse what exceeds the remainder | **Chosen** |

A first version gave the ledger a posting method and a listing for disputes. Both went when payouts added a general posting to the record.

The simulators open a dispute when its charge settles, and not at the approval. A terminal-capture acquirer does not know earlier whether the charge is a stray.

## Checks

`DisputeTest` repeats and reorders notices, loses the active site at six moments of a read of 100 notices, and restores from an older archive. `DisputeIT` sends 60 disputed
payments to the six simulators, loses a site between their opening and their decision, and compares the balance with the simulators' records. The seeded schedules read the report, but it has no notices there.

## What remains

- Evidence and the acceptance of a dispute have no API, because no protocol carries them to the acquirer.
- A refund that is in flight when a dispute arrives is still paid.
- An ISO 8583 dialect can read the report only as a JSON document. Acquirers that deliver files need an importer.
- A dispute that a restore lost gets a new id.
