# Status

The state of each target as measured for release 0.4.0, and [of each bug](#bugs) since then. [Performance](../docs/performance.md) has the current figures with their methods.
All tests and reviews were model-run. "Simulated" means the deterministic simulator or simulated time, not real processes.

## Incidents

Failed checkouts in seconds of traffic. The targets are for the worst of three first incidents; few figures have three runs. [At full size](full-size.md#the-later-runs), § marks a cluster
whose hosts stole more time, and whose ledger could not be verified because of a mistake in a script.

| Incident | Target | 12,000/s, one machine | 36,000/s, separate machines | What stands in the way |
| --- | --- | --- | --- | --- |
| A stale standby | 1.1 | **Missed:** 0.90, 0.96, 2.12 | **Missed:** 13.0§ | Deltas of up to 38 MB a shard. The last shard had a leader after 14.5 s |
| The active site is lost, with three retries for each payment | 1.1 | Saturates the machine | **Missed:** 3.2, 8.3§, and 4.6§ with ECDSA. It was 29.3 | 1.0 s is in doubt. The hold needs 290,000 handshakes, and the edges finish about 30,000 a second |
| The active site is lost | 1.1 | Met: 0.89 to 0.99, as in 0.3.0; 0.07 with [relays](acquirer-relay.md) | **Missed:** 1.14, 1.78§ | 1.0 s is in doubt, and the edges release their last request after 4 to 5 s |
| A slow site | 1.1 | Met: 0.01 and 0.15, but 0.3.0 had 0 in the same runs | **Missed:** 1.107§ | The epoch moved after 3 s |
| Slow acquirers | 0.1 | Met, but **not its p99** | **Missed:** 0.24§, by `Server-Timing`, which overcounts | Pools need four times the connections |
| The third location is lost, with `spread` | 1.1 | Met | Met: 0§ | |
| The standby is lost | 0.1 | Met, on an earlier build | Met: 0.04§ | |
| One merchant at 120,000/s | 0.1 | Met, but **not its p99** | Met: 0.004§ | |
| A slow gateway, edge, leader or follower | 0.1 | Met | Met: at most 0.001§ | |
| Added p99 of 150 ms without a fault, and 250 ms in a minor incident | | Met without a fault | **Missed:** 283 to 504 ms, and 283 to 714 ms | Not separated from the tunnel and stolen time |

## Other targets

| Area | Target | State |
| --- | --- | --- |
| Full size | A close and `lantern verify` | Met on 4.3 million payments, with two sites' power losses and a retry storm |
| | What breaks first | The gateways, at about 120,000/s, by refusals |
| Before and after | Three versions, three runs of each incident | [Partly](before-and-after.md), because a contended host spoiled the first benchmark. **In the three incidents compared, failed checkouts did not fall.** The p99 fell from 183 to 147 ms, and the cores from 15.1 to 9.9 |
| Promises | An independent check | [Done](promises-0.4.0.md), in both layouts. No double charge, lost approval or wrong payout. **One promise fails;** see below. **The repeat on the final code is invalid:** other tests starved its three clusters, which timed out waiting for their replicas |
| Regressions | All reproductions | [All 84 ran](reproduction-runs.md), mostly before the last fixes. 77 pass, 6 pass only as adapted copies, and 1.8's fails |
| | 100,000 new schedules of each kind; 500,000 for the commit rule | **Missed:** [27,322 of nine kinds](fault-campaigns.md), and about 25,000 earlier ones. They had only a shared machine's idle time |
| Release | Upgrade under load; stored data; the README's commands; the archive's demo | Met. The upgrade test passed on 170467a7, and the newcomer ran the demo from a clone and from the archive, on an earlier commit |
| Commit rule | Power loss; 1% loss at an MTU of 1,500 | [Met once each](packet-and-power-loss.md). The code that selects BBR has not run under loss |
| | A lost standby adds at most 400 ms; a stalling standby store 35 ms; the cost against one path | **440 ms** with `spread`; **44 ms** in one noisy run; **not compared** |
| Witnesses | `spread`; replacement and a change of layout under load | Met, once, at 30 payments/s |
| Cost | 120 µs a payment at 24,000/s from pools | **Missed:** 371 µs, from 670 to 750. The profiles are flat |
| | Edges 40 µs; four replicas 35 µs; 10 KB allocated; 0.5 idle cores; half a handshake | **Missed:** 68 µs; 72 to 74 µs; about 49 KB; 1.7 cores; unchanged. [JIT speculation](jit-options.md) stays off |
| Overload | Goodput over 90%; p99 under 250 ms | Goodput met in simulation. **The p99 is missed on real processes** |
| | One fair-share implementation | **Not done:** seven queues remain, and their rules differ |
| History | New payments within 3 s, whatever the tail | Met at 12,000/s with absences of 45 and 270 s. **Missed at full size.** An hour was not run |
| | An empty site in 60 s at 4 billion | **Missed:** it first copies 27 bytes a payment |
| | Bounded disk and memory; cold storage; an incremental check; erasure and its proof | Built. Exports do not resume, and erasure's cost in latency is unmeasured |
| | Latency, start and rebuild at three sizes | [Measured](large-ledger.md). **The p99 was 18% higher at 400 million** (target 5%), in the run with the most stolen time |
| Shops | Two-step payments, customers, 3-D Secure, the card field | Built, and run with real clients. `payment_intent.processing` is not sent |
| | A confirmation's cost; a million renewals | Its p99 was 146 ms against 143. **Its CPU time has no valid figure**; 50,000 renewals/s failed no checkout, at a p99 of **627 ms** |
| Acquirers | Dialects; authorize and then capture; expiry; disputes | Built, and run on a cluster. Above 2,000 sales/s a host falls back to single messages |
| | 30 million lines in 2 minutes | **Not shown.** About 10 million settled in 118 s§. [A host that compares no totals cannot meet it](close-in-ranges.md) |
| Payouts | 400,000 merchants in 2 minutes; p99 up by under 10%; a statement in 1 s | 44 to 60 s; **19%,** before an unmeasured change; 0.5 s at the admin port, but **over 1 s** through the command, for the JVM's start |
| Relay | 0.15 s; a tenth in doubt; at most 35 ms | 0.07 s; none needed an inquiry; 34 to **39 ms.** Off by default, and not run at full size |
| Slow acquirer | 0.3% of payments | Met at 600/s. Other patterns only simulated |
| False moves | None in a fault-free hour with 10% stolen | **Not run.** At full size no epoch moved without a fault in about 19 minutes of load |
| Operators | See what is slow | Met: the status lists the heaviest merchants, and a log line splits a slow payment by stage |
| Wrong answers | Those of 0.3.0 | Fixed, except F26, which now has a reference to match by, and 1.2 |
| Manual | Merged pages; a newcomer | Met: 23 pages, and [a newcomer](new-user-review.md) did every task. It is still about 75,000 words |
| Code | Leader-only state; the review's renames | **Not done** |
| CI | 25 minutes | **Missed:** 36 minutes. It fails when the host steals half of the time; `ClusterGate` and the proxy's fix have not met that together. In the last whole run one test failed, `DiskRecoveryIT`, by a move to a standby that had just restarted. That rule is fixed, after which only the witness and simulator tests ran in full |

## Weak tests

- [The review of changed tests](review-changed-tests.md) lists those that are weaker than before. Three adapted scripts pass without reaching their fault. No second model read `ClusterGate` or `AcceptQueue`.
- Only simulated: withheld funds, a won dispute's loss, and `UndecidedLines`, whose cost under a large backlog is unmeasured.
- The seeded schedules have no payouts, disputes, redaction or retention, and hardly reach lists in ranges. Of the audit's `faults` and `cutoffs`, only parts ran. `BackupIT` has little margin.
- The reviews have more: [the last fixes](review-0.4.0-fixes.md), [cold history](review-cold-history.md), [payouts](review-payouts-and-disputes.md), [erasure](review-erasure.md), [relay](review-relay.md), [segments](review-segments.md),
  [two-step payments](review-two-step-and-customers.md), [witnesses and settlement](review-witnesses-and-settlement.md), [commit rule](review-commit-rule.md),
  [checkout](review-checkout-and-settlement.md), [edge](review-edge-and-batching.md).

## Bugs

The ids are those of the list of bugs at 8fed896c. Each fixed bug has a file in [bugs/](bugs/README.md), the [README](../README.md#known-issues) has a line for each open one, and [Leads](leads.md) has what nobody had time to show.
"Script" means that its reproduction passed once on real processes. **No fix's effect on throughput, rebuild time or disk use has been measured.**

### Fixed

| Id | Seen | Cost |
| --- | --- | --- |
| F101 | Script | A moved replica stays until both sites are whole, and below format 5 until the upgrade ends |
| F102 | Script. From format 5. **Gaps remain around `retire-site`;** see below | The journal is held, up to the tail quota and then with refusals, while a site's members lack segments and another of its replicas is down. A log replica can need twice the quota |
| F103 | Script | A listing every ten minutes. Nothing is evicted during a cold outage |
| F104 | Script. Not for journals that 0.4.0 rebuilt | Such a cluster waits for the standby or `retire-site` |
| F105 | Script | `--once` reads the whole archive, and a running archiver does for a tenth of the time |
| F106 | Simulated | `--wait-healthy` waits for every segment |
| F107 | Simulated | An operator must rebuild the replica |
| F111 | Both scripts. **A gap remains;** see below | One scan of the exceptions in each term, while a batch is unmatched |
| F112 | Script | One inquiry for each acknowledged void of a refund |
| F113 | Script. Not for PaymentIntents of 0.4.0 | About 5 bytes for a payment with a card option |
| F114 | Script | The header gets 400 |
| F115 | Script | Files with a heading that resembles a column are refused |
| F116 | Both scripts | One read of the past returns after the upgrade |
| F117 | Script. From format 5 | None |
| F121 | At 4,800 sales/s to one host, and with a full queue. **Not run at 36,000/s** | 503 if the only host's queue is full |
| F124 | Refunds on real processes; the short settlement simulated. **A gap remains;** see below | A refund of a doubtful charge waits for the host or an operator |
| F131 | Script | A request for a missing record gets its 503 only at the timeout |
| F132 | Script | An abandoned expiry waits for the next pass |
| F133, F140, F141 | Scripts | None worth naming |
| F151 | Script | Up to two more commits for a card's redaction |
| F152 | Three scripts. Some cards of 0.4.0 remain | One read of the whole history after the upgrade |
| F153 | Script. **A gap remains;** see below | One commit before a verification |
| F154 | Script. Redacting a PaymentIntent still erases the unattached card that it brought | 503 for such a job until format 5 |
| F155 | Script. Not after an outcome that nobody read for 30 minutes | One more round trip to store a card with a CVC, and 503 while the vault is unreachable |
| F156 | Script | One more read of each shard |
| F158 | Script | More apostrophes |
| F173 | In Chromium | None |
| F182 | Simulated. From format 5. **The benchmark was not repeated** | An excluded log replica keeps its tail |
| F183 | Simulated. Not for "makes no progress". **The benchmark was not repeated** | A hung installation delays the next candidate by 10 s |

### Open

Each named class has an expected failure for the bug.

| Id | Test | Note |
| --- | --- | --- |
| F100 | `ReplicationDefectTest` |  |
| F108 | `HistoryDefectTest` | Deleted objects are fixed |
| F109 | `ReplicationDefectTest`; only a part |  |
| F110 | `TrialRestoreDefectTest`, `SharedBucketDefectTest` |  |
| F118 | `SettlementDefectTest` |  |
| F119 | `SettlementDefectTest` |  |
| F120 | `BankFileDefectTest`, `PayoutDefectTest` |  |
| F122 | `AdoptionTest`, `PayoutDefectTest`; only a part |  |
| F123 | `SettlementDefectTest`, `MerchantRegistryTest` |  |
| F125 | `SettlementDefectTest`; only a part |  |
| F126 | `PayoutDefectTest`, `SettlementDefectTest`; only a part |  |
| F127 | `IsoHostDefectTest`; only a part |  |
| F128 | **None** | The right behavior needs a design |
| F129 | `ClaimExpiryDefectTest`; only a part |  |
| F130 | **None** | The failing refund is fixed; the unsent void is open |
| F134 | `TakeoverDefectTest` |  |
| F135 | `TakeoverDefectTest` |  |
| F136 | `TakeoverDefectTest`, `ReplicationDefectTest` |  |
| F137 | `RetentionDefectTest` |  |
| F138 | `SettlementDefectTest`, `PagedReadDefectTest` |  |
| F139 | `SendWindowDefectTest`; only a part | Captures of sales are fixed |
| F142 | `HistoryDefectTest` |  |
| F143 | `WitnessMembershipDefectTest` |  |
| F144 | `HistoryDefectTest`; only a part | Two of its three parts did not show |
| F145 | `ReplicationDefectTest` |  |
| F146 | `ReplicationDefectTest`, `SlowLogReplicaTest` |  |
| F147 | `ColdStorageDefectTest`, `PayoutDefectTest`; only a part |  |
| F148 | `TakeoverDefectTest` | The download is fixed |
| F149 | `IsoHostDefectTest` |  |
| F150 | **None** | Did not show with the model edge |
| F157 | `PermissionDefectTest`, `MerchantApiDefectTest` |  |
| F159 | `ColdStorageDefectTest` |  |
| F160 | `MerchantApiDefectTest` |  |
| F161 | `MerchantApiDefectTest` |  |
| F162 | `MerchantApiDefectTest` |  |
| F163 | `MerchantApiDefectTest` |  |
| F164 | `IsolatedWatchDefectTest` |  |
| F165 | `PayoutDefectTest` | The import is fixed |
| F166 | `PermissionDefectTest` |  |
| F167 | `ClockQuorumTest`; only a part | Earlier revisions are fixed |
| F168 | `PermissionDefectTest`; only a part |  |
| F169 | `HalfCloseDefectTest` |  |
| F170 | `SettlementDefectTest` | Confirmed: 33.7 s apart |
| F171 | `ReplicationDefectTest` |  |
| F172 | `TimelineDefectTest`; only a part |  |
| F181 | `HistoryDefectTest`; only a part |  |
| F184 | `IndexFiltersDefectTest` |  |
| F185 | `HandshakeQueueTest`; only a part |  |
| F186 | `ReplicationDefectTest` |  |
| F187 | `FilteredListDefectTest`; only a part |  |
| F188 | **None** | Needs saturated CPUs |
| F189 | **None** | Needs over 100,000 requests/s |
| F196 | `CheckoutCountDefectTest`; only a part |  |
| F197 | `CurrenciesTest`, `ClockQuorumTest`, `PeerTrustManagerTest`, `RefusedInquiryTest`, `RefusedBatchTest`, `HandshakeQueueTest` | Not yet tried |
| F191, F192, F193, F194, F195 | None | Documents, checks and tests. Not begun, except for the README's stale-standby figure and the `history` schedules |

No listed bug has turned out not to be one.

### Found since

Three model-run testers on 8fed896c found 11 bugs, and others then tried to break the fixes.

| Bug | State |
| --- | --- |
| [A stopped archiver resumed and deleted lost approvals](bugs/bug-stopped-archiver-resumes.md) | Fixed; script |
| [A candidate waited for an abandoned read](bugs/bug-fetch-waits-for-abandoned-read.md) | Fixed; simulated |
| [A recreated merchant is paid twice](bugs/bug-recreated-merchant.md), [a dialect cannot read the host's clock](bugs/bug-dialect-host-clock.md) | **Open: wrong money** |
| [A half-replaced witness](bugs/bug-half-replaced-witness.md), [an old list of witnesses](bugs/bug-old-witness-list.md), [a settled stray](bugs/bug-settled-stray.md), [a slow relay](bugs/bug-slow-relay.md), [moves after a restart](bugs/bug-restarted-witness-move-interval.md) | Open |
| [Nested updates](bugs/bug-nested-update.md), [an import on a full disk](bugs/bug-import-full-disk.md), [spreadsheet errors](bugs/bug-spreadsheet-errors.md) | Open |
| In the first fixes: four gaps around history, cold storage and the archive; four in settlement; two in payouts and forgotten keys; five in stored cards | Fixed, and each script passes. The concurrent decline of a stored card only in part |
| [`retire-site` with the log replicas out of sync](bugs/bug-gaps-in-the-late-fixes.md) | **Open: loses approvals** |
| [Lower totals without a report or a status](bugs/bug-gaps-in-the-late-fixes.md); [a refund before its charge's rejection](bugs/bug-F124-rejected-charge-refunded.md) | **Open: wrong money** |
| [Two needless withholdings, and a SetupIntent's changed customer](bugs/bug-gaps-in-the-late-fixes.md); a concurrent decline that erases an approved card | **Open: regressions of these fixes** |
| [A SetupIntent's late customer, and a refused archiver's new chain](bugs/bug-gaps-in-the-late-fixes.md); [settlement seed 811](bugs/bug-settlement-seed-811.md) | Open |

`bin/test-upgrade` from 8fed896c passed on 83288d5c, before the last fixes. No tester has tried the fix of the abandoned read. Those of F113 to F115, F117, F140, F141, F156, F158, F165 and F173 were at most read, and those of F107, F112 and F183 not run by a tester.
