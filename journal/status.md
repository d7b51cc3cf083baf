# Status

The state of each target of release 0.4.0, and the open bugs and leads. [Performance](../docs/performance.md) has the current figures with their methods.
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

## Open bugs and leads, worst first

[Known issues](../docs/known-issues.md) has every open defect.

**Lost data or wrong money**

1. A stale site can join without a second copy of some segments, if an empty store joins first and the other installs a snapshot. By reading; three related cases were shown and fixed.
2. After `rebuild-witnesses` with a rebuilt journal, the latest approvals can exist at one site only.
3. At a single-message host, a duplicate settles if its sale is undecided at the cutoff. A host that ignores its age limit can pay a refund twice (1.8).
4. After a restore, an operator can void a deferred refund that succeeded (F26). Without an archiver that keeps up, a restore loses detachments, redactions and changes of bank accounts.
5. A charge that was ended with `mark-failed` can still be refunded. A card can pay without its CVC after a decline other than `incorrect_cvc`.
6. **A promise fails:** at an acquirer without a list, duplicates are voided after the close. None settles.
   `node audit/run.js --dir D --rate 200 --episodes duplicates-at-takeover -- --acquirer-lag-scale 0.1` shows it.

**Outages**

1. The stale standby at full size. Find what fills its deltas, why leaders that are downloading are replaced after 1.4 s, and why log replicas left in-sync sets during the absence.
2. Under a retry storm the edges refuse first requests with the retries, because they cannot tell them apart.
3. If every log replica loses its disk within seconds of a skip, payments stop until an operator stops the site. About one `stale` schedule in 1,400 hits it, so a change of seeds can fail `bin/test`.
4. With `spread`, a witness that restarts while a location is lost stops payments. [Two small fixes were unsafe](witness-layouts.md).
5. A shard has no leader while a pending operation's segment has no reachable copy. A site that barely runs costs more than a dead one.
6. A slow site voided 1,775 payments in one run on one machine, which nobody examined. A lagging edge takes most gateways for slow ones. A node probes each silent peer ten times a second, without a backoff.
7. With direct connections, two stops of 0.3.0 gateways reset 28 calls during the audit's upgrade. The cause was not isolated.

**Tests**

- [The review of changed tests](review-changed-tests.md) lists those that are weaker than before. Three adapted scripts pass without reaching their fault. No second model read `ClusterGate` or `AcceptQueue`.
- Only simulated: withheld funds, a won dispute's loss, and `UndecidedLines`, whose cost under a large backlog is unmeasured.
- The seeded schedules have no payouts, disputes, redaction or retention, and hardly reach lists in ranges. Of the audit's `faults` and `cutoffs`, only parts ran. `BackupIT` has little margin.
- The reviews have more: [the last fixes](review-0.4.0-fixes.md), [cold history](review-cold-history.md), [payouts](review-payouts-and-disputes.md), [erasure](review-erasure.md), [relay](review-relay.md), [segments](review-segments.md),
  [two-step payments](review-two-step-and-customers.md), [witnesses and settlement](review-witnesses-and-settlement.md), [commit rule](review-commit-rule.md),
  [checkout](review-checkout-and-settlement.md), [edge](review-edge-and-batching.md).
