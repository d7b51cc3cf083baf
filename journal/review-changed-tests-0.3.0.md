# Tests that changed after 0.2.0

A model-run check of the changes from a7cef10 to cbadb31b, by a model that wrote none of them. It read every changed or removed line of an existing test,
of the simulator's checkers and schedules, and of `lantern verify`. `audit/` had not changed. No test was deleted, and no seed changed.

| Change | Verdict |
| --- | --- |
| `OutageChecker` | Stricter. More requests count as turned away, which can only start an outage earlier or prolong it. The 30 s, the 1% and the time from which they count are unchanged |
| `FaultIntervals` | As strict. The second duplicate mode permits a pair of requests, as the first does, and excuses no pending time |
| `CutoffSchedule` and its test | As strict. One method was added and one made public. The earlier cases have the same profile and expectations, and no checker uses the class |
| `SettlementChecker`'s fault-free period | **Looser in one case, [repaired](bugs/bug-6.4-checker-excuses.md):** a fault after an early close excused a stray |
| The delayed-close case of `HostCloseTest` | **Looser than its first version, [repaired](bugs/bug-3.2-stuck-settlement.md)** |
| `WeightedRouterTest`, from nine takeovers back to five | It follows the [removal of the higher cap](bugs/bug-5.3-repeated-takeovers.md). The case is new since 0.2.0 |
| `RefusedBatchTest`, `LifecycleApiIT`, `StaleSiteTakeoverTest`, `StuckCloseTest`, `DeferredOperationTest`, `ServiceDiagnosisTest`, `RequestDispatcherTest`, and the operator's `resubmit` in five tests | Each follows a change that its bug's file describes |

No other file names these changes of expectations:

| Test | Verdict |
| --- | --- |
| `LostDecisionTest.leavesACapturedDuplicateThatItDidNotAdoptToAnOperator` | The adoption was refused, and [now succeeds](bugs/bug-1.11-unrecoverable-data.md). The test also requires that the duplicate settles and the other hold is voided |
| `LostHistoryTest.paysARefundOnceThatStaysInDoubtWhileTheGapIsSearched` | The adoption was refused, and [is now pending](bugs/bug-f25-closing-batch-blocks-keys.md). The payment is checked as before |
| `LostHistoryTest.showsTheWholeGapAndSettlesWhatTheOperatorAdopts` | It names a payment only for a refund, since any other use is now refused |
| The planted bug `SKIP_RECONCILIATION` | It accepts a second invariant, which is new and is checked first for the same stray |

**What `OutageChecker` still misses.** A payment that is held and then put in doubt is not counted. The limit restarts at the repair of any of two overlapping faults, even an acquirer's.

## From a633293d

Two more models, which wrote none of these changes, read them. No seed, limit or checker was relaxed.

| Change | Verdict |
| --- | --- |
| 15 simulated cases that now also refuse the list | As strict. Their assertions are unchanged, and the added fault restores the path under test. Their old versions fail only where they expect a void, a stray or its exception, which the list's approval now prevents. No case covers a served list together with a takeover |
| `SurvivorAdoptionTest.adoptsTheStandbysLog...` | As strict. Two new assertions require every entry that was committed at the kill |
| `SurvivorAdoptionTest.admitsTheJournalWithoutAnId...` | **Not as strict, by intent.** A node that the witnesses never saw before the cluster got its id now halts on its own journal, which is the cost of [F10](bugs/bug-f10-foreign-directory.md) |
| `AuthorizationTest.replacedAttemptKeepsItsOwnDeadline` | Narrower, by intent. It asserted [2.7](bugs/bug-2.7-late-intents.md), and now has a draining acquirer. Whether the deadline or the drain alone prevents its send was not checked |
| `FinalReportTest.countsASaleThatFormat2Adopted...` | Narrower. It asserts the totals after the upgrade, where the expected failure asserted them before it |
| `ReusedKeyTest` | As strict together with `InvalidKeyTest`. No single case covers the gateway and the shard |
| `LostHistoryTest.reportsARejectedCapture...`, `SimulatedOperator` | As strict. The operator decides a suspended capture as it does a refund |
| `ArchiverTest`, `ForeignShardFilesTest`, `EchoMonitorTest`, `IsoConnectorTest`, `DistantAcquirerTest`, and the other removed expected failures | As strict or stricter. No case covers the archiver's default timeout for a deposed leader |
