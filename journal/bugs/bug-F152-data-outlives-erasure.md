# F152: card numbers and personal data outlived their erasure, and `erasure check` passed

**Found by** model-run testers, with `recovery/detached-card-number-stays`, `recovery/setup-intent-card-never-erased` and `recovery/failed-capture-not-redacted`,
and by a model-run review.

| What stayed | Cause | Fix |
| --- | --- | --- |
| The number in a payment that saved a stored card | Every approved `saves_card` payment was exempt from the schedule | Its intent sets a mark, so the card horizon erases it. A retention now also expires that payment |
| A card that a browser sent to a SetupIntent | It lacked `is_token` | `StoredCards.createHolder` sets that for every holder |
| The declined card of a redacted customer | It was never bound | [F153](bug-F153-declined-verification-unbound.md) |
| A failed capture's metadata | The payment's state forgets that capture | The `PAYMENT_CAPTURE` index |
| A card with a retired short id | Its redaction and detachment got `resource_missing` | Both accept the id |
| The earlier revisions of a PaymentIntent that first named a customer during its redaction | Applying that revision may read no record | It leaves a task, which the leader's next pass completes within an hour |

**The check** called the function that erases. `RecordInspector` now demands a reason for each ciphertext, and follows a record's links to its payment, root and customer.
It still finds the changes of a detached card only by their marks.

**The repair.** In format 5 each leader scans the earlier records, 256 at a time, and proposes the missing marks and index entries. Its position is replicated.
The scan's first command also switches on the rules for new intents, so no record falls between the two. It waits for a browser's card that has yet to expire.
A changed rule in `RecordErasure` was rejected on paper: it would have rewritten every old segment, and the other repairs need the scan anyway.

**The repair cannot find** a card that a browser sent to a SetupIntent without an idempotency key, or link a declined card from a secret key to its customer. Redact those by id.

**Tests.** `ErasureTest` has the first, second, fourth and last row, each also with data from format 4. `StoredCardUseTest` has the second and the fifth.
`InspectionTest` plants the records that each bug leaves, and requires a finding for each.

**Scripts.** All three pass on real processes: no file holds the data, and the check exits with 0. With the bugs planted again in a build, the data stayed and the check exited with 1 in each.

**Cost.** One table entry for each payment that saves a stored card and for each capture with metadata. One read of the whole history after the upgrade. Format 5.
