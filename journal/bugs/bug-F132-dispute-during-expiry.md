# F132: A dispute during an expiry lost its payment

**Found by** a model-run tester, with `segments/dispute-during-expiry`.

**Symptom.** A dispute notice was applied after the planner had passed its payment, and before the segment's last `expiry` command. The dispute was booked, and the payment was deleted.
`GET /v1/disputes` then halted each leader in turn.

**Cause.** Only a new intent canceled a planned expiry. A dispute, a queued void and withheld funds change an old family without an intent.

**Fix.** From an expiry's first command to its last, `ExpiryConflicts` collects the old references that the leader's proposals name. If one of them is planned to expire, the leader abandons
the expiry, and plans it again in its next pass. A notice that is proposed after the last command raises `unmatched_dispute`.

A dispute that has already lost its payment is served with `payment_intent: null` and an unexpanded `charge`, and raises `LanternUnreadableRecord`. The payment cannot be recovered. That dispute's
status can be outdated, and its later notices raise `unmatched_dispute`.

**Rejected.** Canceling the expiry while the dispute is applied would make replicas of 0.4.0 diverge. Abandoning it for any old reference would let a refused void that is retried block every expiry.

**Tests.** `RetentionTest.neverLeavesADisputeWithoutItsPaymentWheneverItArrives`, which moves the notice across the expiry in steps of 30 ms, and `servesADisputeWhosePaymentAnEarlierReleaseExpired`.

**Rerun.** The script passes: 151 of 170 disputes matched, each with its payment, and no store halted.

**Cost.** An abandoned expiry waits for the next pass, at most 10 minutes. The leader keeps one segment's expiring references in memory. No format changes. A leader that still runs 0.4.0 has the race.
