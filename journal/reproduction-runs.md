# The testers' scripts on release 0.4.0

Model-run testers wrote 84 scripts for the faults of a7cef10 and 98ff4219. Each starts its own cluster. All ran on 19635953, three or four at a time, on a 32-core machine
at load averages of 80 to 215. Reruns and adapted copies used that commit or a later one, up to 4a65a830. **None showed a regression.**

| Result | Scripts |
| --- | --- |
| Passed unchanged at the first run | 75 |
| Passed unchanged after a run that starvation made invalid | 2 |
| Passed only as an adapted copy | 6 |
| Fails, as documented | 1 |
| Did not run | 0 |

`known-1.8-refund-paid-twice` fails: hosts that ignore their configured age limit paid 52 refunds for 41, with 11 `stray_refund` exceptions. That is the open case of [1.8](bugs/bug-1.8-refund-paid-twice.md).

`slow-leader-keeps-shards` was invalid twice, because its healthy p99 was over 1 s. On 4a65a830 the added p99 was 680 ms, against 289 ms without a fault and the script's limit of 2 s.
`closing-batch-blocks-key-adoption` was invalid once, because its batch closed before the planned loss.

Six scripts about rebuilds, adoptions and captures in doubt ran again on 4a65a830, and passed.

## Adapted copies

The model that ran the scripts wrote these, and [another read them](review-changed-tests.md#the-reviewers-changes-and-the-adapted-scripts). The originals are unchanged.

| Script | The original | The copy requires |
| --- | --- | --- |
| `stored-card-not-deletable` | **Fails.** It detaches a card that has no customer, which gets 400, and the card still pays. Such a card is removed by a redaction | A detached card and a redacted one each pay before, and get 400 afterwards |
| `deferred-refund-wrong-object-id` | **Fails,** after one invalid run: it matches only by `object_id`, which [F26](bugs/bug-f26-deferred-refund-id.md) leaves different | The manual's match by the refund's reference. All 8 refunds are paid, and no exception stays open |
| `iso-response-matched-to-other-payment` | Invalid: it counts only message type 0200, and hosts now get 0100 | The same, for both types |
| `adopt-survivors-stuck-on-tail` | Invalid: the stale store now reaches the tail, and the cluster serves without an adoption | All 60 approvals, where the original required service. It no longer reaches the refusal of [F33](bugs/bug-f33-unreachable-tail.md), which `SurvivorAdoptionTest` covers |
| `acquirer-addition-rollback-outage` | Invalid: a half-added acquirer [gets no payment](bugs/bug-f47-half-added-acquirer.md) | Every payment gets 200, and the first node is refused exactly if the new acquirer has an approval. It had none |
| `refund-races-acquirer-retirement` | Invalid: it finds [no window](bugs/bug-f09-refund-races-retirement.md) | An accepted and a refused refund within 60 ms of each other, and each accepted one paid once, by its id. The first run was invalid, since `status` timed out |

## What a pass does not show

- One pass of a script that depends on timing proves no fix, so each fix also has a deterministic test.
- The scripts use the sandbox's default, in which a host's sale is an authorization and a capture. A stray then cannot settle, so those about settled strays are easier than when they were written.
- The limits of the `slow` scripts are wider than the targets in [the performance figures](../docs/performance.md).

## Earlier runs

On 32bf5f99, 64 of the first 69 scripts passed unchanged, and three as adapted copies. Those of F26 and 1.8 failed.

On b1226a73, once each: the scripts of F35 and F36 passed at ten times their concurrency. A cluster of a7cef10 was upgraded under a recorded load, with two takeovers and
closes while the releases were mixed, and passed its checker, `ledger check` and a restore.

`lantern dev cutoff --rate 12000` ran once on f04d036b, on an otherwise idle 32-core machine. `lantern verify` passed the 17 checks that the scenario exercises, on 5.3 million
approvals and 138,000 settled refunds. The longest pending time was 327 s.

The five scenarios of `audit/` each passed once on f04d036b.
