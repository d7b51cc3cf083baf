# F124: an uncollected charge could be refunded, and a short settlement was paid in full

**Found by** a model-run review. The first part was a known issue.

**Symptom.** A refund was sent for a sale whose capture was refused, and for a charge that an operator had marked as failed. A capture of 900 that one batch lacked, and the next listed with 500, made 900 available.

**Cause.** Refunds ignored the exceptions of their charge. `AutomaticRemedies.closeCounterpart` paired a missing line with a later listing without comparing their amounts.

**Fix.** `ChargeEvidence` derives the collected amount from the exceptions, so it also covers charges of 0.4.0.

- A refund waits, with `refund_unresolved`, while its charge's capture is refused or a report's difference is undecided.
- After `mark-failed`, refunds are limited to the listed amount. The leader rejects a new one above it, and replicas decline a pending or concurrent one. Both need format 5, and until then the refund waits.
- In format 5, a pairing with another amount raises `amount_mismatch`, which withholds the funds. The search of [F111](bug-F111-uncaptured-sale-paid.md) finds the earlier pairings.

**Failed attempt.** At first a waiting refund had no exception of its own. The settlement schedules 6 and 165 then broke "every key gets an outcome". The checker is unchanged.

**Tests.** `UncollectedChargeTest`: eight cases about refunds and short settlements fail without the fix. On real processes, refunds of two failed captures got 400 `charge_not_refundable`, those of two refused captures stayed pending, and the host received none.
The short settlement was run only in simulation.

**Cost.** A refund of a doubtful charge waits for the host or an operator. Each refund reads a few exception keys. `Rejection.CHARGE_UNCOLLECTED` is new in format 5.
A terminal-capture charge can still be refunded before its batch closes, since both go in one upload.
