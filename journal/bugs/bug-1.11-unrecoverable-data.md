# 1.11, 2.4 and 4.4: what a restore cannot recover

**Found by** review and the audit.

## Fixed

| Bug | Fix | Test that fails without it | On real processes |
| --- | --- | --- | --- |
| A lost cancellation read as open | After the hold the leader asks about each older open authorization, and cancels one that is reversed | `AdoptionTest.cancelsOnlyTheAuthorizationThatALostHistoryHasVoided` | The payment read `canceled` |
| A captured duplicate could not be adopted | The capture stores the duplicate's id, refunds use that, and the other hold is voided. Until then a capture gets 503 | `AdoptionTest.adoptsTheCaptureOfADuplicateOfTheLedgersApproval` | In a model-run tester's restore, 150 captures and 150 refunds settled once |
| An adopted refund counted in a later batch than paid it | The later batch's match moves its line and totals back | `LostDecisionTest.countsAnAdoptedRefundInTheBatchThatPaidIt` | Not run |
| An adopted capture's event had a new id | The id follows from the payment | `CaptureEventTest` | The same id before and after |

That tester found two faults of these fixes. The retry of a recovered cancellation got `payment_intent_unexpected_state`, where it had got 200. It now gets
`request_already_succeeded`, also on real processes. `ledger export` named the voided duplicate, and now names the captured one, which only a unit test shows.
`LostDecisionTest` expected the refusal of the duplicate, and now expects it to settle. `LifecycleApiIT` asked for an event index that is now the capture's, and asks for the next.

**Cost.** Format 3: the event id of an approved capture has 13 characters after its prefix. One more read for the refund of a captured authorization. Each term after a gap repeats the
inquiries, one at a time for each shard and at the lowest priority, until those authorizations have expired.

## A lost cancellation with a live duplicate

That tester saw 2 and 4 of 30 lost cancellations still open 20 s after the hold, with duplicated requests. The inquiry named the duplicate, and counted as "not canceled".

**Fix.** An inquiry that names another transaction decides nothing, and is repeated each minute. The leader voids the uncaptured duplicates that it lists, by the command of a reconciliation,
which checks each in journal order. Only "reversed" cancels, as before.
This entry once said that an ISO response lacks the kind, so that the search waits for a close there. That holds only for the response to an operation: an ISO inquiry returns the same lines as a JSON one.
`SimulatorOperationTest.listsAnUncapturedAuthorizationWithItsKindAndReference` shows that for all six simulators. A restore was not run again for it.

**Test.** `AdoptionTest.cancelsOnlyTheAuthorizationThatALostHistoryHasVoided`, with duplicates, fails without the fix.

**Rerun.** With duplicated requests, 42 of 45 lost cancellations read `canceled` 3 to 20 s after the hold, and all 45 a minute later. The 15 other authorizations were captured (one run).

**Cost.** While a duplicate is live, the inquiries from that authorization on are repeated each minute, at the lowest priority.

## Open

- A refund that a void by reference found settled has no transaction id, so no report line is matched with it, and it is not moved. That is by reading.
- An adopted capture has a new balance transaction id.

## What no restore can recover

After both sites are lost, Lantern has the archive and the acquirers' lines: kind, reference, transaction id, amount and currency. Each row has two histories that agree in both.

| Lost | The two histories |
| --- | --- |
| A revocation of an API key (4.4), a new merchant | With and without the command, which reaches no acquirer. Revoking every key would be wrong in the second. |
| The first response (2.4), the card and the metadata | Two requests that differ only in metadata. Any 200 is the wrong body in one. |
| The position of a list cursor (2.4) | The object is created at two times. |
| A declined payment, or an authorization that was canceled in the gap | It is of two merchants. No line names one. |
| A cancellation whose void was not yet sent | With and without it. |
| The failure of a payment that was open in the archive, if its void was not yet sent | The merchant saw it fail, or succeed. The acquirer has a live approval in both, and an inquiry adopts it. |
| The authorized amount of a partly captured payment | Two amounts, and the same capture. |

Only a synchronous archive would keep these, and then the archiver's loss would stop payments. `AdoptionTest` has expected failures for the authorized amount and the first response, and
`MerchantRegistryTest` for a revocation. The other rows have no test.

A model-run check, by reading, confirmed that a restore cannot tell these histories apart. It found three holes in the claim that no fix exists:

- *Revocations and new merchants* are not on the path of a payment. Their commands could take effect at once, and report success only when the archive has them. That needs a running archiver.
  It was later built for the three commands that revoke: they wait until the witnesses report an archive from 2 s after the change (`ArchiveWaitTest`). With an archive over 15 s old they print a warning and
  still exit with 0, because an error would break the scripts of clusters that archive on a schedule, and `rotate-key` has printed its only copy of a key. From format 4 the gateways [wait as well](../archive-barrier.md), for every change of a merchant, so 4.4 is open only without a running archiver.
  On real processes `rotate-key --revoke-old` took 5 s, the archiver was killed at once, and the restored cluster refused the old key (one run).
- *A cancellation* could be answered with 202 until its void is confirmed. That changes the API, and was not built.
- *The first response.* A retry repeats the metadata and the card, so those two histories differ in it. The conclusion stands, because the creation time is lost, and a changed request cannot be recognized.

The archive's identity is in [its own entry](bug-4.4-foreign-archive.md).
