# The simulator's checker excused much around a gap

**Found by** a model-run review.

| Excuse | Now |
| --- | --- |
| Any stray in the gap | Only one that the search cannot find, or whose merchant saw it [fail in the gap](bug-1.11-unrecoverable-data.md) |
| A refund that was adopted without its key | Removed: the operator adopts every refund with its key |
| Any open exception of a lost refund holds a repeated refund | Only one that is no larger than the payment |
| A payment with a pending or abandoned request, or a lost cancellation | Stays: either result is possible |
| Either approval of a duplicate | Stays: no merchant is told a transaction id |
| The limits of the search | Stay, with [1.2](bug-1.2-gap-search-limit.md) |

**Tests.** Settlement seeds 0 to 299, and 850 schedules with a restore, passed with the narrower excuses. No bug was planted to show that they catch more.

**Cost.** None.
