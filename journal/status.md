# Status

The state of each target of release 0.4.0, and the open leads. [Performance](../docs/performance.md) has the current figures, and [the incidents' figures](incident-figures.md) every timed run.
All tests and reviews were model-run. "Simulated" means the deterministic simulator or simulated time, not real processes.

## Incidents

Failed checkouts in seconds of traffic, each from one run. No incident has the three runs that the targets ask for. The [full-size run](full-size.md) had an empty ledger,
predates erasure, payouts, relays and the last changes to credits, and lost about two thirds of its edges' cores to tunnels and stolen time.

| Incident | Target | 12,000/s, one machine | 36,000/s, separate machines |
| --- | --- | --- | --- |
| The active site is lost, with three retries for each payment | 1.1 | 0.98 to **1.17** in three runs with multiplexed clients; **2.67** in a fourth | **29.3,** and **15.7** with changed edges and a cold standby |
| The active site is lost | 1.1 | 1.00; 0.07 with [relays](acquirer-relay.md) | **1.26** |
| A stale standby | 1.1 | **2.43. It was 0.93** before keys left the deltas | Not run |
| A slow site | 1.1 | 0.31 | **1.91** |
| The third location is lost, with `spread` | 1.1 | 0 | 0.016 |
| One merchant at 120,000/s | 0.1, p99 250 ms | 0, **p99 1.0 s** | 0.023, **p99 1.5 s;** 12.4 before the edges' changes |
| Slow acquirers | 0.1, p99 250 ms | 0, **p99 847 ms** | **0.88** |
| A slow gateway, edge, leader or follower | 0.1, p99 250 ms | Met, on an earlier build | 0.001; **p99 329 to 510 ms,** against 288 to 444 before each |
| The standby is lost | 0.1 | Met, on an earlier build | Not separable from the incident before it |

## Other targets

| Area | Target | State |
| --- | --- | --- |
| Full size | A close and `lantern verify` | No approval of 37.9 million was lost, and no key was sent twice. **The 30 s limit failed** (47 s). **The close of 40 million payments was ended after nine minutes,** with one acquirer of six settled |
| | What breaks first | The edges' handshakes, from about 40,000/s with new pools |
| Commit rule | Power loss; 1% loss at an MTU of 1,500 | [Met once each](packet-and-power-loss.md). The code that selects BBR has not run under loss |
| | 500,000 new schedules | **Missed:** of the order of 25,000 |
| | A lost standby adds at most 400 ms; a stalling standby store 35 ms; the cost against one path | **440 ms** with `spread`; **44 ms** in one noisy run; not compared |
| Witnesses | `spread`; replacement under load | Built. No cluster test covers a replacement |
| Cost | 120 µs a payment at 24,000/s from pools | **Missed:** 371 µs. The new features cost about 10% more cores at 12,000/s. The profiles are flat |
| | Edges 40 µs; four replicas 35 µs; 10 KB allocated; 0.5 idle cores; half a handshake | **Missed:** 68 µs; 72 to 74 µs; about 49 KB; 1.7 cores; unchanged. [JIT speculation](jit-options.md) stays off |
| Overload | Goodput over 90%; p99 under 250 ms | Simulated: goodput 99%, and the p99 in 15 of 16 clusters. **The p99 is missed on real processes,** and in the first 6 s when all merchants flood |
| | One fair-share implementation | **Not done:** seven queues remain, and their rules differ |
| History | New payments within 3 s, whatever the tail | Shards had leaders after 2 s with absences of 45 and 270 s. [Some state](tail-independent-takeover.md#what-remains-linear) is still linear, and an hour was not run |
| | An empty site in 60 s at 4 billion | **Missed:** it joins before its segments, but first copies 27 bytes a payment |
| | Bounded disk and memory; cold storage; an incremental check | Built. A cold key's replay took 55 to 74 ms at p50, and 93 to **165** at p99 on a loaded machine. Exports do not resume |
| | Latency, start and rebuild at three sizes | [At 1, 40 million and 400 million payments](large-ledger.md): p99 114, 116 and **135 ms** (target 5% more; that run had the most stolen time), start 4 to 5 s, a whole rebuild 9, 13 and 101 s |
| | Erasure and its proof; retention | Built. Their cost in latency is unmeasured |
| Shops | Two-step payments, customers, 3-D Secure, the card field | Built, and run with real clients. `payment_intent.processing` is not sent |
| | A confirmation's cost; a million renewals | **Not measured;** 50,000 renewals/s failed no checkout, at a p99 of **627 ms** |
| Acquirers | Dialects; authorize and then capture; expiry; disputes | Built. Simulated: 0 settled strays against 34. Above 2,000 sales/s a host falls back to single messages. `acquirer test` tries no capture |
| | 30 million lines in 2 minutes | **Not shown.** Lines that were not uploaded during the day go at 10,000 a second |
| Payouts | 400,000 merchants in 2 minutes; p99 up by under 10%; a statement in 1 s | 44 to 60 s; **19%,** before an unmeasured change of the step size; 0.5 s at the admin port, and **2.4 to 3.4 s** through the command |
| Relay | 0.15 s; a tenth in doubt; at most 35 ms | 0.07 s; none needed an inquiry; 34 to **39 ms.** Kept, off by default. A killed relay costs 0.56 s, and a slow one is unmeasured |
| Slow acquirer | 0.3% of payments | 0.11% at 600/s. Other patterns only simulated |
| False moves | None in a fault-free hour with 10% stolen | Not run. |
| Wrong answers | After lost history | A lost revocation is fixed only for the commands. A deferred refund's id and the gap search's limit are not |
| Operators | See what is slow | `lantern status` names no heavy merchant, and no payment's time is split by stage |
| Code | Leader-only state; the review's renames; merging the manual's pages; a newcomer who runs the manual | Not done |
| CI | 25 minutes | **Missed:** 36 minutes. On cores that other work shared, four cluster tests missed a time limit and passed in the next run |

## Open leads

[Known issues](../docs/known-issues.md) has every open defect. These come first.

**Lost data, wrong money or outages**

- A retry storm at full size fails most checkouts for as long as it lasts. Run it again with a warm standby, and watch `lantern_gateway_edge_credits`.
  A gateway's warm-up covers neither the real acquirer connections nor the peer transport.
- A stale site can join without a second copy of some segments, if its snapshot's source was still fetching them.
- After `adopt-survivors` with a rebuilt journal, the latest approvals can exist at one site only. The simulator's invariant "the absent site holds the base" can still fire there.
- Index files exist only on log replicas during an import. The procedure for losing all of them is untested.
- A payment that its acquirer's final report lacks is paid out. A dispute that turns from won to lost is ignored.
- A restore loses the gap's detachments, redactions, adjustments and bank account changes.
- A shard has no leader while a pending operation's segment has no reachable copy.
- With `spread`, a witness that restarts while a location is lost stops payments.
- After a restore, the lost history's early parts force several uploads of the whole batch.

**Speed**

- **The stale standby got worse.** Four runs gave 2.4 to 3.0 s. [Neither the import nor the edges' changes explain it](tail-independent-takeover.md); commit 0bf0c7fd has those switches.
  Untested: the key query for each new payment, and the saturation of the one machine. Repeat the 0.93 s at 92086b20 first.
- A slow site at full size took 5 s to release its held requests, beside a compiling standby.
- Handshake threads now have a low priority, so a saturated edge finishes fewer. Its compiler threads do not yield.
- A log replica serves downloads and journal reads in arrival order, so a takeover's read can starve on a saturated disk.
- A site that barely runs costs more than a dead one.
- A run with only captures and refunds left 1,568 operations unresolved at its 3 s timeout. Nobody looked at it.

**Tests**

- Starved of CPU time, the sandbox's link proxy ran out of open files in `RelayIT`, and its cluster did not recover for three minutes. `BackupIT`'s restore has little margin to the 30 s limit.
- Weaker than before: `ColdSchedule` destroys no copy when it has a second takeover; `PaymentChecker` does not notice a ciphertext that is erased early; `EdgeDispatcherTest` does not
  cover a young backlog; most scripted recovery tests and the console's use single-message sales. `FloodTest`'s limits for all merchants are fitted to today's results.
- No review names these changes: the new cases of `SettlementSchedule` and `StaleSchedule`, the bitmaps in `IsoCodecTest`, and the audit's decision wait, which follows the product's from 60 to 50 s.
- Not used on a running cluster: authorization expiry by network, and a restore's loss of disputes. No Stripe SDK has called the redaction routes.
- The seeded schedules have no payouts, disputes, redaction or retention, and `bin/test` runs no `erasure` schedule.
- Not run on this code: the audit, the older reproductions, a restore after a skip or an erasure, and `generate_ledger` on separate machines. `bin/test-upgrade` from 0.3.0 passed at c6cf8a9a.
- `cli/src/test/releases` needs the stored data of 0.4.0 at the release. `docs/images/console.png` predates the new panels. `ModelAcquirer` has over 500 lines.
- The reviews have more: [cold history](review-cold-history.md), [payouts](review-payouts-and-disputes.md), [erasure](review-erasure.md), [relay](review-relay.md), [segments](review-segments.md),
  [two-step payments](review-two-step-and-customers.md), [witnesses and settlement](review-witnesses-and-settlement.md), [commit rule](review-commit-rule.md),
  [checkout](review-checkout-and-settlement.md), [edge](review-edge-and-batching.md).
