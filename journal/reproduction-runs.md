# The testers' scripts on the fixed code

Model-run testers wrote 69 scripts for the bugs of a7cef10, each of which starts its own cluster. All ran once on 32bf5f99, five at a time, on a machine that other
clusters kept saturated. 64 passed unchanged, and three as adapted copies. One pass of a script that depends on timing does not prove a fix, so each fix also has a deterministic test.

| Script | Result |
| --- | --- |
| `deferred-refund-wrong-object-id` | Fails: [F26](bugs/bug-f26-deferred-refund-id.md) is open |
| `known-1.8-refund-paid-twice` | Fails: its hosts ignore their configured age limit, the open case of [1.8](bugs/bug-1.8-refund-paid-twice.md) |
| `adopt-survivors-stuck-on-tail` | Invalid, because the command is now refused. The adapted copy passed |
| `acquirer-addition-rollback-outage` | Invalid, because a half-added acquirer gets no payment. The adapted copy passed |
| `refund-races-acquirer-retirement` | Invalid, because it finds no window. The adapted copy passed |

The adapted copies differ as follows. Another model read them, and found those of F33 and F47 as strict. That of F9 is weaker evidence, because it compares totals.

- **[F33](bugs/bug-f33-unreachable-tail.md).** The first `adopt-survivors` must be refused with the remedy and each log replica's name. The copy then stops, empties and restarts
  the log replicas, repeats the command, and requires all 20 surviving approvals.
- **[F47](bugs/bug-f47-half-added-acquirer.md).** Only the control requires an approval at the new acquirer. Every payment must get 200, and the first node must be refused exactly if there is one.
- **[F9](bugs/bug-f09-refund-races-retirement.md).** After six attempts, once an accepted and a refused refund have delays within 60 ms of each other, the acquirer must have paid as many
  refunds as were accepted.

## Other runs

On b1226a73, once each: the scripts of F35 and F36 passed at ten times their concurrency. A cluster of a7cef10 was upgraded under a recorded load, with two takeovers and
closes while the releases were mixed, and passed its checker, `ledger check` and a restore.

`lantern dev cutoff --rate 12000` ran once on f04d036b, on an otherwise idle 32-core machine. `lantern verify` passed the 17 checks that the scenario exercises, on 5.3 million
approvals and 138,000 settled refunds. The longest pending time was 327 s.

The five scenarios of `audit/` each passed once on f04d036b.
