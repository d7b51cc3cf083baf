# Long fault runs

[separate-machines.md](separate-machines.md) has the runs on real networks and with real power loss.

## Thirty minutes at 12,000/s

```sh
lantern dev soak --dir D --seed 20270108 --rate 12000 --duration 1800 --warm-up 40 \
  --merchants 40000 --machine-faults true --lifecycle-share 0.02
```

One run, of commit 41bdd76, on a 32-core virtual machine that builds shared and whose host took up to
25% of its CPU time. The schedule injected 188 faults in 111 episodes, and the epoch moved 32 times.
The cluster regained full redundancy after each episode without an operator. All 16 checks passed.

| Checked | Count |
| --- | --- |
| Approvals, each in the ledger and settled once | 20,760,693 |
| Stray authorizations, each voided before the cutoff | 78,165 |
| Payments that were pending or in doubt; the longest for 284 s | 386,396 |
| Answered retries | 2,957,904 |
| Refunds, each settled once | 274,977 |
| Latest approval after a cut from the witnesses, in three cuts | 1,463 ms |

The longest period in which over 1% of new payments were refused was 20 s. It spans three episodes in
a row: site b without acquirers while site a was cut from the witnesses, a hung disk, and site b
without its database.

The shorter soaks before it had run at a few hundred payments a second, and the guess was that peak
load would turn some repair into a takeover loop. It did not. What it showed was cost: with every
fsync appending, on one shared disk, p50 was 20 ms above the floor ([throughput.md](throughput.md)).

## A million simulated schedules

| Commit | Seeds | Result |
| --- | --- | --- |
| d9a90ea | 1,000,000 | Two elections that never ended |
| 444a609 | 1 to 1,000,000, of which 990,000 were read | One shard without a leader, at seed 659446 |
| 9903c08 | 1 to 1,000,000 | All passed |
| 8f2c0cf | 1 to 1,000,000 | All passed: 1.02 million takeovers and 135 million operations |
| 0c18cc0 | 1 to 1,000,000 | 999,999 passed: 1.02 million takeovers and 135 million operations. Seed 607285 was an error of the checker. |

None of the first three failures broke a safety rule; [replication-protocol.md](replication-protocol.md) has
their causes. Each later run took about 16 minutes on 160 cores.

At seed 607285 a store's disk hung while one of its shards was moved away and back. When the fsync finished,
the erased replica's acknowledgements went out, and the checker held the new, empty replica to them. They carried
versions 2 and 3, and the erasure followed version 4. A leader counts an acknowledgement only for its version, so
to the product they are like any delayed message. The checker now does the same for an erased replica, and the seed
passes. The change only exempts those acknowledgements and alters no schedule, so the other seeds were not run again.

## Release 0.4.0

The aim was 100,000 new schedules of each kind, and 500,000 for the commit rule. **It was missed:** the campaign had only the idle cycles of a saturated machine, 4.4 core-hours.
A quarter of the seeds used the `spread` layout. Every kind runs the commit rule and its checker. A defect that needs 100,000 schedules would not have shown.

| Kind | 19635953 | Near 184c3494 | Near 3416f0f3 | Near 4a65a830 | Sum | Failed |
| --- | --- | --- | --- | --- | --- | --- |
| `replication` | 3,986 | 1,231 | 2,482 | 1,095 | 8,794 | 0 |
| `settlement` | 1,253 | 580 | 458 | 187 | 2,478 | 0 |
| `edge` | 1,322 | 557 | 582 | 236 | 2,697 | 0 |
| `customers` | 683 | 303 | 208 | 80 | 1,274 | 0 |
| `slow` | 853 | 380 | 381 | 148 | 1,762 | 0 |
| `stale` | 1,486 | 620 | 1,440 | 606 | 4,152 | 15 |
| `cold` | 535 | 467 | 680 | 300 | 1,982 | 1 |
| `erasure` | 947 | 424 | 508 | 211 | 2,090 | 4 |
| `relay` | 994 | 439 | 468 | 192 | 2,093 | 0 |
| All | 12,059 | 5,001 | 7,207 | 3,055 | 27,322 | 20 |

"Near" is a build of the same changes before a rebase. The first seeds were 41000000 to 43000000, 44000000, 45000000 and 46000000, plus 1000000000 for `spread`. Eight schedules were stopped unfinished, and are not counted.

| Seeds | Cause | Result |
| --- | --- | --- |
| `cold` 1046000258 | **A duplicate settled at a single-message host.** Its payment's inquiry waited behind a backlog, and the list approved the first copy 18 s before the cutoff. The second copy was never voided, and was refunded after the next close | [Fixed](bugs/bug-1.1-stray-settles-at-a-host.md#a-copy-that-was-undecided-during-the-pass), with `UndecidedDuplicateTest`. The close's only pass preceded the approval, and the next waited for the whole backlog |
| `erasure` 43000484 | **A leader halted.** The timer of a refund from before a restore read its payment from a missing segment | Fixed, with a case in `PreGapRefundTest`. A temporary trace of every record read outside a guard, one in eight, found one more timer: that of postponed adoptions. It is fixed too, without a test of its own |
| `stale` 43000339, 1043000787 and 45000635, `erasure` 46000051 | Every log replica lost its disk, or returned to an old one, within seconds of a skip. The stores then never complete their history, and payments stop although the other site has everything | **Open,** and a [known issue](../docs/known-issues.md). The diagnosis is from the traces' faults and final reports |
| 12 `stale` seeds with `spread` | The schedule restarted one site's witness as the other site failed. A restarted witness must read both others, so payments stop, as documented | The schedule now starts that witness 2 s earlier, and `bin/test` runs 20 such seeds |
| `erasure` 1043000402 and 43000538 | An error of the new checker. Just after a skipped day a payment was stamped 2.4 hours early, so its card expired at once | The checker counts the lifetime from the recorded time, if that is earlier |

The documented remedy for lost index files had never run, and did not work: the switchover is cancelled, because the waiting requests never drain. Stopping the site works, and `MissingIndexFilesTest` shows it.

`CiphertextChecker` now requires each card for its lifetime, while its payment is pending, and in each void by reference. Halving the lifetime failed 16 of 18 `erasure` schedules, and dropping the holds 4 of 18.
Both are planted bugs. A third of the `erasure` schedules erased nothing before, and still did not in the first column.

### The fault-free window of 15 s

The checker excuses a settled stray unless its drain margin had 20 s without a fault. With 15 s, about one settlement schedule in a hundred fails. The original seeds no longer reproduce,
so the campaign printed every such stray: 90 windows of 15 to 17.7 s, in 23 schedules.

**Each window lay between two failed calls about that stray.** A refused void backs off to 16 s, and the checker counts a failed call as an instant, so it takes the pause for a time without faults.
In 21 schedules the refusal was permanent, so no retry could have helped. In the other two the last retry before the cutoff was refused too. None showed an idle product without such a cause.

The 20 s are therefore the backoff plus a margin, and hide no other delay. One cost is real: if an acquirer stops refusing in the last 16 s before its cutoff, a stray can still settle.

## An adoption that took too long

`OperatorCommandsIT` failed twice with outages of 34 and 32 s, against the checker's 30 s. Ten of
those seconds are the test's own waits, and about five were a `lantern status` that waited for shards
without a leader. The test now reads the epoch in process, with the same waits and limit. The product's
share was 3 s: after `adopt-survivors` the witness still wanted the standby to have been eligible for
that long. It now counts from the command.
