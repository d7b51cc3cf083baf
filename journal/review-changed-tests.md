# Review of loosened tests, and a second reading of the changes

A model-run review by a reviewer that wrote none of the product. It covers the tests whose limits or
expectations changed, and the code that the three earlier reviews had not read. The machine was shared, at
load averages of 40 to 190, so no figure here is a measurement of the product.

## Faults found

Each test failed before its fix.

| Harm | Fault | Fix | Test |
| --- | --- | --- | --- |
| A refund or capture of 100 times the amount | An adopted payment has no details, so it lacked the mark of converted amounts and was read in the units of 0.1.0. That affects ISK, UGX and MGA | A payment without details has the current units | `countsAnAdoptedPaymentInTheCurrentUnits` |
| A refund paid twice, or never | 0.1.0 stored `stray_refund` exceptions without counting them. Closing one after the upgrade left a count of -1, which cancels a lost refund of that amount after a later restore, and which differed between replicas | A gap recounts the stored exceptions | `LostRefundsTest` |
| `ledger export` omits a payment | A payment whose void is withheld had become a deferred operation, which the export did not read | The export merges them with the open intents | `WithheldExportTest` |
| A sandbox never recovers | At the open-file limit the link proxy kept the client of every connection that it could not forward | It closes that client | A temporary test under `ulimit -n 2000` |

The same reading found that a list request was recorded as a journal gap, which had been fixed minutes
earlier (940bb1c). Three of these five join two features that were each tested alone.

A wrong guess: the new HTTP/2 response writer throws if HPACK encoding fails, and a client can lower its limit
on response headers. The encoder ignores that limit, so a client cannot cause it.

## Tests that had been loosened

| Test | Verdict |
| --- | --- |
| The witnesses' start-up limit (e3c0b13) | Already restored to 3 s in all three places |
| The early void in `ResolutionTest` (c6096ea) | Already replaced by one as strict. Responses take up to 2 s, so the original 1 s let sales be approved, and those need no void |
| The contract check's payments (5d3ba93) | Restored: at least 100 payments 30 ms apart, now also for as long as the fault command runs. A stopped node may be a zombie, but must have no thread left. The check had not run since the edges, and its 202 now needs `Prefer: wait=0`; a new case requires the outcome without it |
| The 3 s between node faults (70895f9) | Removed. A payment that the next fault puts in doubt at a gateway is not charged to the previous fault. The longest added latencies were 0.7 to 1.1 s, against the limit of 1.645 s |
| The 3 s before a site's repair (416709e) | Removed. The check of the last second counts only payments that were due before the repair, so the repair cannot affect it, and that second is 0.7 s earlier. All 11 cases passed, with gaps of 1.3 to 2.0 s |

The first attempt at the last one counted every payment submitted before the repair. It ran only at a load
average above 130, where 8 of 13 cases failed, half of them in that check, and so proved nothing.

That check remains sensitive to the machine: one stall of 0.4 s in a particular second fails it. Requiring
some timely second, and the documented 1.645 s from then on, would not be, but it permits a stall that the
present check forbids. It was not adopted, because the cause of the one failure in CI is unknown. A failure
now prints each second's late payments and the generator's own lag.

## Expectations that changed since 7dee7a3

| Subject | Verdict |
| --- | --- |
| `SettlementChecker` | **Looser, tightened** (64f8156). A gap or a pending follow-up excused a second charge or refund. A refund that a restore repeats did not have to be paid. Any request that a cut delayed was excused from its void, where 7dee7a3 excused only those after the first close. Any exception excused an unsettled approval |
| `AdoptedDuplicates` | Justified. It needs a gap, a request that arrived twice, and the same merchant, key, amount and reference, and it never replaces a captured or settled approval |
| `refund_reference` | Justified. It only links an exception to its payment, and a test pins its value |
| The simulated close on command, 5 to 15 minutes | **Looser, narrowed.** Only permanent rejections need the 8 minutes before a void. Other schedules have 5 minutes again |
| 6.4 s a shard after `adopt-survivors` | Justified for refunds and closes: 128 inquiries at 20 a second. **It also gave sales 18.6 minutes** at 128 shards, and they have 5 again |
| `lantern verify` and deferred operations | **Looser, replaced.** Any fault of any acquirer lifted the 10-minute limit, also for cancellations. The limit now starts when the payment's own acquirer recovers |
| `refundFailsOnlyAfterTwentyEightVoidedAttempts` | Its replacement is stricter: the refund stays pending through 100 voids, since failing it before a void is confirmed could pay it twice |
| `DeploymentIT`'s takeover | **Looser, restored.** The edge's request and HAProxy's each had 30 s. Both now have 30 s from the kill |
| `RollingUpgradeWithRefundsIT` | **Unbounded, now bounded.** A pending capture may read `approved` only from a site that still has an old gateway. A refund may fail only if it was submitted from 3 s before the kill until the takeover |

Tightening the checker found a real fault: a capture in doubt was declined after eight rejected repetitions,
although its first send had settled (938f584).

## Expectations that changed during this review

| Subject | Verdict |
| --- | --- |
| After a failed batch call, a repeated part may omit lines | Justified: that is how a refused line is left out. It can never add one, and an omitted approval must still settle or have an exception. Any failed batch call permits it, which is wider than needed |
| No schedule has both a refused batch and a close on command | A gap in coverage, not a weaker check: the simulated closer never requests the next close. `RefusedBatchTest` covers the operator's command |
| A pending payment passes with an open `void_withheld` exception | Justified by S5 and P6. The exception must name its reference, and only a gap can raise it |
| A refund that the lost history declined may be paid after the restore | Justified: rejections leave no trace. It needs the same charge and amount, and the sum of refunds stays bounded |
| Simulated idle ticks at half rate on most settlement days | Less sensitive: a reverted fix was found in 111 of 2,000 seeds, not 152. Days with a restore, and every node fault, keep exact ticks |

## Read without a finding

The edge's holding, replay and displacement; deferred captures and refunds in the shards; list cursors;
webhook queues; the journal's block reader; the archiver; the console's relay; and the commands and messages
that the two releases exchange. Of the same day's changes: the form decoder and fingerprints, the shared JSON
generator, the replacement of a late attempt, the encoding of journal entries and peer messages, the queued account
updates, the buffers of records and keys, the RSA signer, and refused batches.

## A third reading: 93aba97 and later

| Harm | Fault | Fix | Test |
| --- | --- | --- | --- |
| Two refunds reported, one paid | Adopting a lost refund merged it with a queued one of the same amount, even if the operator gave another key | Another key names another refund | `adoptsALostRefundAsAQueuedOneUnlessTheirKeysDiffer`, which failed first |
| 503 for every merchant | One merchant could fill a shard's 16 MiB of deferred operations | A merchant may hold three times the free space | `DeferredQuotaTest`, which failed first |
| An invitation to charge twice | A retry under an adopted key was told that its parameters differed, or that its lost payment method did not exist | The code `request_already_succeeded` | `BackupIT`, run only after the fix |

Replaying the adopted payment with status 200 was the other option for the last one. It has no card or metadata, and no
fingerprint to compare, so that would break both promises of a replay: the same bytes, and only for the same request.

A fixed quota for each merchant would have cut a flash sale's captures during a drain far more than to 75%. Only the leader checks the
share, so it needs no format version. Operations in flight can exceed it, and that excess is not charged to the others.

Read without a finding: the pacing of fsyncs, rounds and gateway loops; routing in runs; the edge's fair queue; captures in doubt; the gap
search's start and visibility delay; the forwarder's silence timeout; and the limit for each address.

## Numbers that changed after 67a51a3

A model that wrote none of these changes read them.

| Change | Verdict |
| --- | --- |
| The audit's first amount, 100 to 50 million | No check is looser. 0.1.0 refuses nine digits, which the audit now no longer covers |
| The audit's payments for each process, 1,000 to 250 | The total rate is unchanged |
| No refusal for 10 s, not 5; a p99 of 510 ms, not 550 | Stricter, but the second [depends on the random sequence](admission-control.md#against-the-first-designs-test-limits) |
| The audit's limits on open retries and concurrent handshakes | **A lighter workload.** Not restored: the client collapses without them |
| `hasFailedCallAboutRefund` | **Looser than needed:** it also gives 41 minutes to another refund of the same charge and amount. Not narrowed |

## The simulator's last changed expectations

A model that wrote none of them compared each with the manual. None hides a product fault that the reading could find.

| Change | Verdict |
| --- | --- |
| A withheld payment may settle (be99b3c) | Justified: the manual says that a host settles it until an operator acts. It needs the open `void_withheld` exception with its reference, and the settled line must still be refunded or have an open exception |
| 41 minutes for a refund (be99b3c) | Justified. The manual sets no limit for a refund, and its five voids take 5 × 8 minutes and 15 s of delays. **Wider than its reason:** one transient failure of an inquiry or a void grants it. No check of the acquirer's records follows the extra 26 minutes |
| That limit for any attempt (e35adbf), then only for the refund's own (7605823) | The first was too loose. The second is exact: the ledger must name the refund as the attempt's parent |
| A refused reference does not extend the search for a gap (be99b3c) | Justified in kind. **Looser than the manual:** the search skips a reference only after six failed inquiries, but any one failed capture, inquiry or void removes it here, even from before the restore. The check also ignores the other acquirers' references, which extend the search. It matters only at an acquirer without a list, after a run of 128 |
| An upgrade ends when the shard leaders know the format (e35adbf) | Justified: a leader that is cut off cannot know it, and its answer, "not sent", is true. No invariant requires that the upgrade ends, and until it does, a settled stray and a failed refund are excused. It ended in all 6 schedules that were traced |
| Redundancy on two consecutive polls (e35adbf) | As strict as before: success still takes two polls, a period without a move still fails, and the number of periods has the same bound |

## A fourth reading: retries after a restore

The default was as bad as the limit had been stated, and worse for captures. Seven cases of `RetryAfterGapTest` failed before the fixes.

| Harm | Fault | Fix |
| --- | --- | --- |
| A refund paid twice, also a full one | Once the hold was released, the retry of a lost refund was a new refund | A refund of a payment from before the gap's end gets 503 until the gap is searched, and while an open exception of its shard and acquirer names a refund of its amount |
| "Declined" for a customer who was charged | The retry of a lost capture had a new reference, so the acquirer declined it | It gets 503 until the gap is searched, and while the exception of that capture is open |
| A refund paid twice although the operator gave its key | The operator's text became UTF-8, and some clients send a header as Latin-1. Such a payment's key was mostly refused | A leader also looks a Latin-1 key up as UTF-8, and accepts only an adopted match. A payment adopts the encoding that belongs to its shard |

The simulator could find none of these, because its merchants end all retries at a restore. Only the leader checks the first two, so they need
no format version. They cost availability: after any hold, captures and refunds of older payments wait for the search, as cancellations already did.

Two other designs were rejected by reasoning. Queuing a new refund behind the lost ones needs no key, but adoption would then merge a second,
intended refund of the same amount with the first, and tell the merchant that both were paid. Refusing every refund that the sum of the lost ones
could exceed would stop nearly all full refunds of older payments until the last exception is ended.

With the fixes, replication seeds 0 to 2,999, settlement seeds 0 to 599, edge seeds 0 to 199, and 400 schedules with a restore, node faults and an operator passed.

Read without a finding: c555ea5, df69980, 3c118a7 (apart from the above), d9186d9, 938f584, 506d989, b293fbb, 072bc15, 0adfb66, 89544f2, 4c6c589,
db32cbd, dc5d771, b885800, 83c4810, 679ad50, 85b55f4, af3baf2, 4d6e05d, 277a439, 1fac040, f8b6bbb, 64e5aaf and 0c53fdd. Not read: the edge's
fair queue, and the witness's cheaper tick.

## Limits that remain

- The retry of a lost partial refund is paid again if the operator adopts that refund without its key, or closes its exception. Until
  a lost refund is adopted, a refund of another amount can also exceed what its payment has left.
- A capture, cancellation or refund of a payment that was itself lost gets `resource_missing`, not 503, until the payment is adopted.
- Five merchants that each take their whole share of the deferred operations, one after another, still fill the 16 MiB.
- Behind a proxy that hides the merchants' addresses, a process accepts 97% of its connection limit. Its idle timeout then
  falls only to 36 s, not 10 s.

## Tests that changed after cbadb31b

A model that wrote none of these changes read their differences, up to 06aa8299, and e4181a33. It ran none of them.

| Change | Verdict |
| --- | --- |
| F10, witnesses that start together (71ec81fb) | Stricter: the same assertions in six cases, which include both earlier ones |
| F10, a journal without an id (71ec81fb) | Stricter in method: a store must halt, where one predicate was evaluated. The old case also covered a node that never reported the id, and that stays an expected failure |
| F10, a checkpoint whose journal is lost (71ec81fb) | **Less strict.** The old test required a halt at the start. `ClusterIdMarkerTest` calls the marker directly, so no test fails if `ReplicaProcess` stops calling it. One run on real processes showed the halt |
| A second reset in `Http2LimitsTest` (7cedd344) | Justified: it skips only `STREAM_CLOSED` for the setup's last stream. Each refusal must now also name the right stream |
| Settled strays (a71fe5e9) | Stricter: one excuse is gone, and dropping later faults can only lengthen the fault-free period. The delayed close no longer requires an approval as such, but requires exactly the host's approvals of 100 sales |
| Five cases moved to `CombinedFaultIT` (b24731b1) | The same text and base class. Their 30 s and 3 s limits now apply beside other clusters, so they are no looser, but can fail on a busy machine |
| The manual tests (bf89e164) | Stricter: three more takeovers are checked, and only 0.1.0 may show 2.2. `expectFailure` does not fail when the issue is absent, so it will not announce a fix |
| `duplicate-requests` (9f1ed55f) | Stricter for every user of the mode. The easier order keeps its test |
| The audit (5ffb1694) | Stricter, with a mutation for each narrowed excuse. One exception: a failed edge is excused until its restart ends, which is longer than before if that takes over 30 s |
| A recovered batch with an empty report (5a0d6a0e) | **A changed expectation,** justified: every line now awaits the operator, where the batch was booked. It still forbids a resubmission, and now counts the lines |
| F1 in `FinalRefusalTest` (e99f44cd) | The stub now withholds the inquiry, so this case shows only that the shard waits for it. `DeferredOperationTest` adds the real resolver, in both outcomes |
| Unanswered captures while inquiries are refused (e4181a33) | Follows the rule: the case is unchanged, and is now an expected failure. **The product does less than before,** since it no longer approves on a duplicate alone. A new case requires one settlement each once inquiries return |
| A39 (f48ed51a), 1.1 and 1.9 (81967d1c) | The expected failures pass with their inputs and assertions unchanged |
| d9f76103, cfb9e91f, e4a1eb33, a3e28233, 2cbe1a4a, 1cca5f48, a7737382, 6438a464 | New cases and moved helpers. The longer wait in `AdoptionTest` and the skipped `backup verify` apply only to new cases |

Another model that did not write them read two further changes of the audit.

| Change | Verdict |
| --- | --- |
| An adopted capture (6d8c3d8a) | As strict. It is still limited to payments in the gap, and now needs the one code that docs/api.md gives for that retry, where any response with a succeeded payment counted before |
| `wait-for-format 3` in place of 2 (5ffb1694) | Not a limit: the step waits for the end of the upgrade, whose format is now 3 |

## Tests that changed after af1134b6

A model that wrote none of these changes read their differences, up to 6cecab02, and ran none of them. The reviews of
[cold storage](review-cold-history.md#changed-tests) and of [payouts](review-payouts-and-disputes.md#changed-tests) judge the others. No line changed only a number.

| Change | Verdict |
| --- | --- |
| `SlowSchedule.finishIncident` waits up to 250 ms for a witness leader (975065f5) | As strict about the epoch: epochs only rise, so a later read hides no extra move, and the wait starts only without a leader. **Looser in one case that no invariant names:** an unplanned election that ends within the wait now passes. The comment's "a lost leader still fails" holds only for a loss at that instant |
| `EdgeDispatcherTest.releasesABacklog...` ages its backlog by 3 s (cd044b71) | **A changed expectation, and narrower.** The assertions are the same, but with the old input a new request no longer passes, by design. No test asserts the order of a backlog under 2.6 s against new requests: `FloodTest` checks only that checkouts succeed. [The one pair of real runs](release-order.md#on-real-processes) does not support the design, so restore the input if it is removed |
| `RequestQueueingTest.withholdsNoCredits...` | Its subject is as strict: the backlog time is 0 exactly if the count is. **Its precondition is looser:** any backlog passes, where it had to be 100. The exact time could be asserted |
| `LifecycleApiIT` may leave out `retrieveDispute` and `retrievePayout` | As strict for every earlier operation. `DisputeIT` and `PayoutIT` check a 200 of those two against the schema, and the redaction routes gained cases |
| `LostRefundsTest`, `ResponseMatchingTest` | As strict. Only their fixtures changed: a segmented storage, and a dialect without the new dispute report |
| `BackupIT` and `RollingUpgradeIT` pass `--full` to `ledger check` | As strict: that is the check that they ran before. Neither covers the incremental default across a restore or an upgrade. `BackupIT` takes `sale` from the merchant's capture method, as the manual says |
| The upgrade test's launcher removes `compares_totals` | Justified: the old release refuses the key. Upgraded nodes then run without it too |
| The console tests use single-message sales | The same assertions, but no longer on the default |
| `ModelProfiles` draws a host's `sale_kind` | The invariants are unchanged. Each kind gets half of the hosts, so single messages have half of their earlier schedules |
| `FloodTest` | Stricter: another seed and two new cases |
| `MerchantAccountsTest`, `MerchantListingsTest`, `ShardArchiveTest`, `ScrubberTest`, `UnreadableSectorTest`, `KeyIndexTest`, `PeerTransportTest`, `ConfigurationFileTest` | New signatures, and `relay` in one error message |

## The four changes that no review named

A model that wrote none of them read their differences.

| Change | Verdict |
| --- | --- |
| `SettlementSchedule` takes a sale kind and a setup | As strict. No invariant, limit or draw changed, and each new caller runs the whole schedule. Since 0.3.0 it has also become stricter: an upgrade no longer excludes a restore or a changed configuration |
| `StaleSchedule` takes a setup | As strict. Reading it did not show that it could not pass with the `spread` layout; [a campaign did](fault-campaigns.md#release-040) |
| The bitmaps in `IsoCodecTest` | As strict. The one new bit, `0x20` of the eighth byte, is field 59, and `0017` is its length and value, between fields 49 and 90. Release 0.3.0 sent that field too, but its link added it after the codec, so the test now pins more of the frame |
| The audit's decision wait, from 59 to 49 s | **A changed expectation,** justified. The documented wait fell from 60 to 50 s, and the margin is still 1 s. The audit sets no upper bound; `PendingWaitTest` pins the 50 s, and on real processes seven payments got 202 after 50.3 to 50.4 s |

## Tests that changed after 19635953

A model that wrote none of these changes read their differences, up to b28fa077, and ran none of them. New cases are left out.

| Change | Verdict |
| --- | --- |
| `HandshakeQueueTest` tests a queue without a loop | It lost the closing at expiry, the eviction and the reset. After this review, `WaitingConnectionTest` restored them on a real listener. **Narrower in one point:** nothing asserts that a reset logs no error. The flood case is stricter, with 6 steps in place of 250 |
| `GatewayChoiceTest`, 4 links in place of 8 | **A changed expectation,** justified: two edges now divide the 16 links. It is still exact, and so is the share |
| `SessionResumeTest`, the dead gateway's requests in place of 50 | As strict: the replays must equal what that gateway received, which must be 45 to 55 |
| `SettlementExceptionTest` allows three actions for `missing_from_report` | **A changed expectation,** justified by the two new remedies. `adopt` is still refused |
| `MerchantRegistryTest`, `AcquirerCheckTest`, `WarmUpTest`, `SaleCaptureTest`, `IndependentHostIT`, `BrowserAccessCases`, `StoredDataIT`, `UnsettledFundsTest` | Stricter: every earlier value or condition is still asserted, and the host refuses more |
| `PayoutIT` pays nothing after a return until the account changes | **A changed expectation,** justified. The same payout is still required afterwards |
| `BillingCommandsTest`, the error for an account number alone | As strict. The row is still refused, and the earlier message has a new case |
| `MoneyChecker` leaves out an adjustment with a source | Justified. Such a reversal no longer explains a difference, so it passes only if the charge never settled. `MoneyCheckerTest` has both directions |
| `BacklogBackupTest` blocks the first background download | As strict. Only the trigger follows the new order of imports |
| `StaleRebuildTest`, `AdoptionBaseTest`, `DisputeTest`, `LostRefundsTest`, `ModelAcquirer` | As strict: extracted helpers and moved code. `StaleRebuildTest` now also starts site b before its replay, which is already running in the earlier case |
| `ColdSchedule` with a second takeover | Stricter: it damages files, and destroys objects after the recovery. A site that may serve alone still loses no object |
| `ModelBatches` offers ranges | The invariants are unchanged. The seeded schedules are too small to use ranges, so only `RangedReportTest` covers them |
| The audit's `gap-keeps-approvals` | Looser in one case that docs/backup.md documents: a key whose authorization was canceled in the gap may pay again. Stricter otherwise: the excuse now covers only that id |
| The audit's 30 s limit, and `capture` records in its contract check | Stricter |

The reviewer itself changed three things, which the next section judges. `StaleSchedule` [starts a returning witness first](fault-campaigns.md#release-040), with the `spread` layout only.
The model's acquirers that reverse by reference now ask for the card. `CiphertextChecker` is new, and two planted bugs test it.

## The reviewer's changes and the adapted scripts

A model that wrote none of these read their differences, and ran none of them.

| Change | Verdict |
| --- | --- |
| `StaleSchedule.restartWitness` | As strict in the default layout, where no site has a witness, so it does nothing and draws nothing. **An easier workload with `spread`,** justified by R6 and a known issue. No stale schedule now checks safety when that witness returns only as the other site fails |
| `CiphertextChecker` | Stricter: replays ignored any missing ciphertext. **784e355e loosened it:** the age counts from the product's own `created_at_ms` if that precedes the submission, without a bound. A record that is backdated and erased early by the same time passes |
| `ModelProfiles` uses `REFERENCE_AND_CARD` | The same draws and invariants, and a void must now carry the card. **Narrower in one point:** these profiles never have plain `REFERENCE`. `VoidSender` differs only in attaching the card, and the contracts A, B, C and F still cover that key |
| `MoneyChecker` leaves out an adjustment with a source | Stricter. Such a posting used to explain its own change of the balance. The balance must now match the acquirer's records without it |
| `BacklogBackupTest`, `ColdSchedule`, `StaleRebuildTest` | The verdicts above hold. `StaleRebuildTest`'s ending starts site b's stopped stores, so its new cases show that the site has every approval, and not that the first store to join has |
| The audit's `gap-keeps-approvals`, 30 s limit and `capture` records | The verdicts above hold |
| The audit's accounts and lists | As strict. Fees and payouts come from the acquirers' records and the bank's files. Nothing checks the payout rows of the list of balance transactions, which earlier runs did not have |
| The audit's `cutoffs` and `restore` | As strict: the refusals last longer, and the restore waits for its close. `upgrade` **left the default scenarios,** and must be named |

| Adapted script | Verdict |
| --- | --- |
| `stored-card-not-deletable` | **A changed expectation.** It requires 400, where any failure passed, and that each card paid before. The original's case, detaching a card without a customer, still leaves a card that pays |
| `deferred-refund-wrong-object-id` | **Looser about the id,** which was the original's subject: `object_id` may differ, as docs/backup.md says. Stricter about money: all 8 refunds are paid, and no exception is open |
| `iso-response-matched-to-other-payment` | As strict. Only the fault's message types were extended |
| `adopt-survivors-stuck-on-tail` | Stricter in each branch, by counting approvals. **The branch that ran makes no adoption,** so its pass says nothing about the original fault |
| `acquirer-addition-rollback-outage` | A stricter verdict with **a looser precondition:** the new acquirer needs no approval. It had none, so the pass shows that the state is avoided, and not that its rollback works |
| `refund-races-acquirer-retirement` | **Looser:** a run that finds no window now passes, where it was invalid. A window under 60 ms can be missed. The original verdict is unchanged, and the new one requires each accepted refund to be paid once |

## Release 0.5.0

Model-run testers who had not written the changes reviewed these. No limit, wait or seed was changed.

| Change | Why | Review |
| --- | --- | --- |
| `LateIntentTest` turns off the model acquirer's random declines | One authorization in eight is declined, and a shift of the random sequence hit its only payment | As strict |
| The planted bug `KEEP_THE_CARDS_OF_A_DELETED_CUSTOMER` has a second edit | The gateway now also refuses an erased card, so the first edit alone broke nothing | As strict for the checker |
| `BillingCommandsTest` expects an empty row to be skipped, and `SpreadsheetCellsTest` a second apostrophe | The fixes of F165 and F158 | As strict |
| Half of the upgrades in schedules start from format 4, and half of the damaged cold objects are unreadable | New cases | The former cases get half of the seeds |
| `audit/finance.js` clears the mark of its returned account | Its checker expects the last run to pay everything | The audit does not check that such an account stays unpaid, and was not run |
