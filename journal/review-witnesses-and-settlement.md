# Review of the witness layouts, the early upload, dialects and credits

A model-run review by a tester that wrote none of this code. It was mostly reading, with single tests and one real cluster. No schedule campaign was run.

## What broke

Each fix has a test that failed before it.

| Fault | Fix | Test |
| --- | --- | --- |
| A dialect could match a reversal or an inquiry on the original's values alone. After a timeout, the late response to one call then completed the next, such as the void of another transaction under the same reference | The file is refused unless `match` has a value that is new for each call. This excludes hosts that repeat only the original's STAN | `DialectFileTest` |
| An inquiry or reversal could share its response type with a sale that matched on fewer fields, so its response could decide that sale. The manual warned of this, and nothing checked it | The file is refused | `DialectFileTest` |
| An adopted line was uploaded without its merchant, so a dialect's row had an empty or default merchant id. From format 4 every adoption into an open batch takes that path | Added lines name their owner | `EarlyUploadTest` |
| After a required value was removed from a profile, the merchant's voids stayed unsent, which raises no exception | A void by transaction id is sent. The other calls still wait, since "not found" under a wrong merchant id would count as proof | `ResponseMatchingTest` |
| Exceptions and differences showed the hash of an opaque transaction id | They show the acquirer's id. An exception's own id keeps the number | `SettlementViewsTest` |

The first two were found by reading. Their tests show that such files are now refused, and do not replay the wrong match.
The faults that remain are in the [known issues](../docs/known-issues.md).

## What held

| Subject | What was tried | How |
| --- | --- | --- |
| `spread` | A follower's early commit across a change of term, a lost disk and a dropped leader. A lease from a cut-off site's own witness. A handover with a proposal outstanding | Read |
| Replacing a witness | Shares of a predecessor that still runs, its stale report of an ended epoch, two new names, an undone replacement | Read |
| Log replicas | Adding and removing one did not change. The snapshot that the witnesses can now require supersedes the whole log | Read |
| Early upload | Parts of a lost history, with adoptions and with voids. A skipped id. An upgrade while the batch is open | New cases of `EarlyUploadTest` |
| Closing before the list | A close that another coordinator or a lost history sent, and a refused list | Read |
| Partial reversal | It has its own path or message, and a dialect without one sends nothing. Its queue entry has its own key and always a transaction id | Read |
| Upgrade from 0.3.0 | The real release under load, with a takeover and a close while the releases were mixed | `RollingUpgradeIT` passed once, from 76296a48, on a saturated machine |
| Stored data | Every deleted gate was on the proposing side, and the application of old commands did not change | Read. `StoredDataIT` covers it, and was not run for this review |
| Format 4 | Suspected: an adoption stores an opaque id's text beside a replica of 0.3.0. That was wrong | New `OpaqueIdUpgradeTest` |
| Credits | An edge gives 429 only for a call that it never sent, and retries a gateway's 429 after an unknown result. Each exit of a ticket returns its credits once. Probes restore credits of zero | Read |

## Tests that the authors changed

| Change | Verdict |
| --- | --- |
| `PreviousReleaseTest` lost its case about format 1's gate | It also checked that a stored request which is now invalid is replayed. Restored for four such requests |
| `AdmissionControllerTest` lost the cases of the deleted rate limiter | Two also checked that nothing is shed after a takeover or a cold start. Restored as `ExpectedBacklogTest`. It is weaker: a heavy merchant now takes the whole excess, and reaches the timeout of 5 s even then |
| `AdmissionControllerTest`, full acquirers | The goodput limit fell from 45% to 34% of the capacity, and the limit on small merchants' refusals from 15% to 1%. The model now divides the caps among the loops as the product does, so the figures do not compare. Accepted |
| `RequestQueueingTest`: waiting merchants take turns, where the lighter ones went first | Follows the new queue. Another case still checks that a light merchant passes |
| `HeldRequestsTest`, `EdgeDispatcherTest`, `EdgeOverloadTest` | They pin credits in place of the deleted ramps. Eleven expected failures became ordinary tests |
| `MerchantListenerTest`, the throttled client (read later, by another model) | Its requests now overlap, so the backlog lasts. Weaker: it no longer shows that slow requests, one at a time, move a client. Stricter: every response must be 200 |
| `SnapshotTransferTest`, `UpgradeFromFormat1Test`, cases of `FormatUpgradeTest`, `AcquirerDutyTest` and `SlowSnapshotInstallTest` | Their subjects are deleted. `InterruptedRebuildTest` has the check that a store joins no set while it copies |
| The settlement checker and schedules | Stricter: four exemptions are gone, and upgrades now coincide with restores |
| `SlowComponentTest`, `WitnessSimulationTest`, `FinalReportTest` | No limit changed |

This review replaced one test. `ResponseMatchingTest` checked that a second reversal waits while the first has the same key. Its dialect is now refused,
so it checks that the late response to the first is ignored.
