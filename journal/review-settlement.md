# Review of recovery and settlement

A model-run review of what changed in `payments`, `acquirer` and the gateway's settlement routes since
7dee7a3, by a reviewer that wrote none of it. It read the code and used unit tests and the simulator.
It started no cluster. Each finding's test failed before its fix, except where the table says otherwise.

## Findings, worst first

| # | Fault | Fix | Test |
| --- | --- | --- | --- |
| 1 | An approval that overflowed an account threw while it was applied, so every replica of the shard would halt, again at each restart. It takes 9.2 million of the largest sales, or years of a currency with small units | The leader rejects charges in a currency at 2^62 divided by the shard count. Refunds and other currencies continue | `paymentsAreRejectedBeforeTheSumOfAllShardsOverflows` |
| 2 | The gap search at an acquirer without a list ended after 128 unknown references, and usually before the other acquirers' lists were readable. After a short period in which that acquirer got no payments, its lost approvals had no exception and never settled | The gap's end is replicated state that any acquirer's finding extends, and the search resumes | `searchesAsFarAsAnotherAcquirerLaterShowsTheGapToReach` |
| 3 | A refund that a lost history had settled was uploaded again, if its void adopted it before that batch's report was matched | The upload omits it for either kind of exception | Settlement schedule 62, in `SimulatorTest` |
| 4 | Adopting a lost refund while its first attempt was in doubt made it a second refund, and the first was then sent again | The adoption waits for the decision | `paysARefundOnceThatStaysInDoubtWhileTheGapIsSearched` |
| 5 | `mark-approved` on a refused void of an unrecorded sale refunded it, although a terminal-capture acquirer never settles it | The sale can be adopted or voided again | `refundsNoUnsettledChargeWhoseVoidIsMarkedIneffective` |
| 6 | `mark-approved` on a refund's void counted it as paid at a terminal-capture acquirer, which had not listed it, and at a host before reconciliation could still void it | Accepted only for a host, after the batch has settled | `countsNoRefundAsPaid...`, `countsARefundAsPaidOnly...` |
| 7 | The 28th void failed an accepted refund, before that void was confirmed. The refund could then be paid as well as the merchant's next one | No limit. `mark-failed` ends it once every void is confirmed | `refundStaysPendingHoweverManyAttemptsAreVoided`, which replaces the test of the limit; `failsARefundWithoutResults...`, written with the command |
| 8 | One operation that stayed in doubt stopped the gap search, and with it `reconcile`, cancellations and queued refunds | The search waits only for a backlog that needs its share of the inquiry limit | `searchesTheGapWhileTheInquiriesAboutAFewPaymentsAreRefused` |
| 9 | An unrecorded charge that settled after its void was marked effective kept a closed exception | It reopens and is refunded | `refundsAChargeThatSettlesAfterItsVoidWasMarkedEffective` |
| 10 | A stray charge that a 7dee7a3 gateway had recorded, and not yet refunded when it was replaced, was never refunded and allowed no command | The next match starts its refund, under the same keys | `refundsAStrayChargeThatAGatewayRecordedBeforeItsUpgrade` |
| 11 | A charge that the report lacked, or that was resubmitted, read as settled | It reads as settled when a batch has settled it | `settlesAResubmittedSaleOnceWithTheNextBatch` |
| 12 | An adopted authorization did not expire in the same term | The scan restarts after an adoption | `adoptedAuthorizationExpiresInTheSameTerm` |

For 2, waiting for the acquirers with a list before searching was the simpler option. It lets one
unreachable acquirer stop another's search, and does not help between two acquirers without a list.

## Verdicts without a change

- **A close on command at a host that refuses a sale's void** settles and refunds it. That is the only
  way to end the drain. It raises `void_refused`, `voids_overdue` and `stray_charge`, and
  `LanternSettlementExceptions` fires after five minutes.
- **Eight rejections decline a capture or refund.** Each is the acquirer's own answer and proves that
  nothing was paid, and the merchant is told. An outage, 401, 429 and 5xx do not count.
- **`settlement status`** prints no estimate. Its JSON has the time of the backlog at the inquiry limit,
  which the console hides for an unreachable acquirer.
- **Commands without the format version** were compared with 7dee7a3 kind by kind, by reading. No
  difference in stored state was found.
- A wrong guess: a bare acknowledgement of a void by id would let a settled refund be sent again. The
  acquirers' contract allows that answer only for a void by reference, which an inquiry checks.

## Limits that remain

- The gap is not whole beyond 128 consecutive operations of a shard that no acquirer reports, or for a
  reference whose inquiry is always refused. Nothing can list what such an acquirer holds.
- A terminal-capture acquirer that never accepts a batch's totals stops that acquirer's closes. It
  raises an alert, but no command removes one line from the batch.
- An adopted authorization has the time of its adoption, so later ones of its shard expire no earlier.

## Strictness of changed tests and rules

| Subject | Verdict |
| --- | --- |
| `PaymentLifecycleTest` | As strict. A second refund is busy instead of already refunded, and the reservation is now also checked after a void |
| `SettlementExceptionTest` | As strict. An unknown reference needs an operator (S5), and the test still requires that it does not settle |
| `BackupIT` | Stricter: the gap must equal the lost approvals, and each must settle once. By reading |
| `LostHistoryTest` | Stricter, since it checks balances and the audit. It lacked the control in which no shard loses a step |
| `StuckCloseTest` | Looser: no refund followed the cutoff after a close on command. Restored, at two minutes after one cutoff instead of 1, 12 and 25 hours |
| The 13 original cases and 9 controls | Seven controls had no test, and the case of 100 unsent refunds had one only for declines. All are restored in `StuckCloseTest`, `VoidPriorityTest`, `DeferredOperationTest` and `LostHistoryTest` |
| P8 | As safe. A refund is sent again only after a proven failure or a confirmed void; findings 4 and 6 were where the code broke this |
| S4 | As safe. The limit on refunds leaves the rest with open exceptions and a command |
| `ResolutionTest`, early void | The 1 s wait was wrong, because responses take up to 2 s and an approved sale needs no void. The clock error is set at 1 s again and the total time is the original one. Responses are dropped for 2 s, and the test now also requires that no void leaves in the first ten minutes |

## Retries after a restore

A second model-run review read 7f0b4c9, 528e6ba, 3cc9530, b188a38, 0886181 and 472d767. By reading, their guards act only
after a gap, which needs the current format, so neither a cluster without one nor a node of 7dee7a3 is affected.

| Subject | Finding | Change |
| --- | --- | --- |
| Product | A lost capture that arrived after its authorization was adopted reopened the exception, but only payments from before the gap consulted it. A new capture was declined, a cancellation accepted and a refund rejected | After a gap every payment consults it. Three cases of `FollowUpAfterGapTest` failed before |
| 472d767 | Either of two approvals that settled together may be adopted. But the checker took a merchant's full refund of the other one for its compensation, and did not match that refund with its retry | Both are violations. Two cases of `LostDecisionTest` failed before |
| Refunds of the remainder | The checker excused every retry at such a payment, and matched only equal amounts | The excuse is removed, and such a retry matches any amount that no other request names |

With these changes, 3,700 schedules with a restore and 800 settlement schedules passed. Simulated merchants ask for the remainder only
when a random amount is 0, so these say little about it. With a temporary change that made a third of the refunds do so, 500 restore
schedules passed, and 44 of them failed without the rule of b188a38.

Found by reading, and not changed:

- The search at an acquirer without a list can end, and resume when another acquirer extends the gap. A retry in between is not
  refused. Waiting for every acquirer would let one outage stop the others' captures and refunds, so the manual states the limit.
- After a gap, `refund_unresolved` is raised at the first rejection of a voided refund, which is then still queued. A merchant
  should refund again only when it has failed.
