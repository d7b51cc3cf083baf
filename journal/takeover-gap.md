# The takeover gap at peak

## Problem

At 500 payments/s the gap was about 2 s (lease-length.md). At 12,000/s with 36,000 retries/s it was
12 to 15 s, although the epoch and the elections still finished at about 2 s. The target is 3 s, and
under 4 s in the worst of ten runs.

All runs are `bin/lantern bench takeover` on a 32-core virtual machine (AMD EPYC), most with a storm
shortened to 7 to 12 s. A script sampled each thread's CPU time and run-queue wait, and split the history
by time of submission. **Each row is one run, and other work on the hot path landed between the rows**, so
a row shows a direction and not an exact gain. Five runs in which the host withheld over 200 s of processor
time are left out, unless they are named.

## First round: deoptimization

A standby has never taken the leader's branches, so its compiled code had traps in them. In the seconds
after a takeover the compilers of the 17 processes took 14 to 17 cores. The launcher got
`-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0 -XX:CICompilerCount=3`, and the gateway a warm-up of
30,000 requests. The two were not measured apart. The gaps were then: `cut-witness` 2.0 s, `cut-database`
3.8 s, `cut-acquirers` 4.6 s, `kill` and `pause` 5.0 s. The options cost 8% of the CPU at 100,000/s. A
standby that is warm without them was not achieved: a warm-up cannot take every branch.

## Second round

At its start the cluster used 25 to 28 cores for the first seconds, of which compilers had about 12: stores 5,
the acquirer simulators 3.5, gateways 2 to 3, the generator 2.7. After `kill`, 96,000 requests had queued in
the clients, in order, and a new payment waited behind all of them.

| Change, each on top of those above | `kill` | `cut-database` | `cut-acquirers` |
| --- | --- | --- | --- |
| None (41bdd76) | 7.5 s | 5.4 s | 5.0 s |
| The standby holds requests from 0.6 s; no speculation in any process | 4.2 s | | |
| Held requests released 32 at a time, not 128 (this run had 6 gateway workers) | 3.7 s | | |
| Store warm-up, warm-ups until the JIT is idle, the generator's heap resident | 1.8 s | 2.6 s (with the two rejected options below) | |
| Time-sliced reads and other stand-in heaps from other work; stand-ins speculate again | 9.3 s | | |
| Held requests released only in spare time (cf93eb4) | 2.5 s | | 5.2 s |
| No speculation in the stand-ins (e585c5a) | 2.5 s, 7.5 s | | |
| The edge releases connections in order, after 250 ms (6bda60c) | 2.1 s | | |
| One optimizing compiler thread a process | | | 5.6 s |
| 6 gateway workers in place of 4 | 1.8 to 2.3 s, ten runs | 3.4 s, 4.4 s | 2.5 s, 3.8 s |

The published runs of `kill`, and the 3.4 s of `cut-database`, are of 8b3d506. The 2.5 s of `cut-acquirers` is of
6bda60c's change with the last two rows as options, and the others are of f54443f with `--gateway-workers 6`.

Only the early hold ran alone, on 8 cores at 3,000/s: 8.1 s before and 6.3 s after.

**Holding earlier.** A gateway can prefer new payments only after it has read the backlog. So the witnesses
now publish `is_takeover_pending` as soon as they have a reason, 0.9 s before they revoke, and the standby
reports ready and holds what arrives. When the epoch starts, new requests bypass the held ones. This changes
rule E3, under which the standby was ready from the revocation on. It is as safe, because the flag grants
nothing: only a lease lets a gateway answer or send, and a held request has written nothing. If the fault ends,
the flag is withdrawn and the held requests are forwarded to the active site. A gateway believes the flag for
3 s at most, in case the witnesses cannot commit its withdrawal.

**Warm-ups.** The JIT's log showed why 30,000 requests were too few: the warm-up ended while the compiler's
queue was long, and the gateway compiled about 40 methods a second for 8 s after the takeover. A store had no
warm-up, and loaded the leader's classes under load. Both now run until the JIT is idle, which in the benchmark is
20 to 45 s before the fault. Still cold are the real connectors and routing, the leader's side of replication, and the
log replicas: a gateway and a store each still compile about 150 methods in the first 4.5 s.

**Spare time.** Once reads were limited to 3 ms an iteration, a batch of held requests got as much of a busy
loop as all new requests together. Latency stayed above 500 ms, and admission control refused the flash-sale
merchant for seconds. A loop whose other work takes 3 ms now releases 2 requests in place of 32.

**The stand-ins.** The generator's own recompilation delayed its requests by up to 700 ms, which counts as the
cluster's latency. Its p99 lag fell from 55 ms to 6 ms in two otherwise similar runs of `kill`.

**Uneven connections.** In the 7.5 s run one gateway loop stayed at 90% while the mean was 60%, and refused
requests. The edge gave all held connections to the gateway that it saw ready first, in random order, so the
generator's 60 busy connections were dealt at random among about 120 short ones. That cause was inferred from the edge's
code; the eleven runs of `kill` after the fix had no refusal, where recorded. The fix is in a stand-in: **a real
load balancer can do the same, and gateways do not rebalance established connections.**

## Rejected, and wrong guesses

| Option | Result |
| --- | --- |
| Only the first compiler, everywhere | No compilation at the takeover, and p50 340 ms at once, but the gateways' loops were saturated at 55,000 requests/s and never recovered. |
| Compiler threads at nice 15 | `kill` 1.8 s with and without; `cut-acquirers` 5.0 s. Each sandbox process has its own scheduling group, which probably cancels it. |
| A 4 ms pause between batches of held requests | Ran together with the above, without a gain. |
| Coalescing the retries of one key | Not built. The 72,000 queued retries have 10,000 keys and arrive on 8 loops, so a loop sees each key about once. |
| A shorter lease or detection | Not needed. Leaders serve 1.8 s after `kill`, and the misses below come later than that. |
| Cheaper replays | Not built. The first guess was that the drain rate was the limit; the order and the compilers were. |

## Third round: the partly dead site

After the second round, `cut-database` and `cut-acquirers` still took 2.5 to 4.4 s. The old site accepted
connections until it was deposed, and refused about 20,000 payments. The storm resubmitted them at 36,000/s, and
the new site could not tell them from new payments. The machine was also full: 27 cores ran, 8 or 9 of them
compilers, and 15 more threads waited for one.

Each cell is one run with a storm of 9 to 12 s. The host's wait was under 55 s unless it is given.

| Change, each on top of those above | `kill`: gap, storm p99 | `cut-database` | `cut-acquirers` |
| --- | --- | --- | --- |
| None (dd5b35a) | 2.0 s, 344 ms | 7.0 s, first run on the machine | 3.6 s |
| The outgoing mode; held requests released evenly over 3 s | 1.7 s, 296 ms | | |
| The same, at a rising rate | 1.8 s, 250 ms | 6.1 s, first run | 5.6 s |
| No type speculation, preloaded classes, log replicas without the optimizing compiler; a cheaper HTTP/2 codec from other work | 1.6 s, 113 ms | 1.7 s | 3.8 s |
| The rate yields to a busy loop again | | | 4.3 s (wait 110 s) |
| Deposed stores skip their warm-up; cheaper replicas from other work | | | 2.1 s |
| The generator's whole heap resident (f27b30e) | | 1.8 s, 1.8 s | 2.2 s (first run), 2.6 s, 2.0 s, 2.1 s |

**The outgoing mode** cut the first attempts that `cut-database` refuses after the fault from 23,000 to under 8,000, but
gained no time while the machine was full. While a takeover is pending, the active site's gateways report not
ready, hold new requests, and close their connections after 200 ms. So the merchants are at the standby, where their
requests are held, before the epoch moves. The 200 ms let the load balancer notice first, and make a takeover
that is withdrawn at once free. A deposed gateway forwards what it held, and refuses what comes later.

This extends E3 and relaxes nothing. A held request has written nothing, and is later served under a lease as any
other, here or at the other site. The cost is that a false alarm stops the active site for up to 0.9 s, and makes
merchants reconnect twice. [Overload raised none](lease-length.md#at-peak). A gateway that has lost the witnesses
forwards nothing, because E1 promises that no approval leaves its site.

**Views from the other site.** After `cut-witness` the old gateways never learned the new leaders, so their
results needed inquiries. A gateway that misses the witnesses now asks the other site's stores for their view,
one store every 100 ms. Stores hold only committed views, and a view grants no lease, so this is as safe as a
delayed message from a witness. It also shows the gateway the pending takeover. Refused first attempts fell
from 15,400 to 5,900, and failed payments from 707 to 0.

**Deoptimization, again.** The first round's options do not cover every trap. `-Xlog:deoptimization=debug` on
8 cores showed what was still discarded in the 8 s after the fault, including the largest methods of Netty's TLS path:

| Reason | Standby gateway, before and after | Standby store | Fix |
| --- | --- | --- | --- |
| `speculate_*` | 11 sites, 0 | 8, 0 | `-XX:-UseTypeSpeculation` |
| `null_assert`: a field's class was not loaded | 2, 0 | 3, 0 | `ClassPreloader` |
| `unloaded`, `uninitialized` | 7, 4 | 1, 2 | Only running the branch resolves its constant pool entry or lambda. The warm-up now has bursts and reused keys. |

A log replica is idle until the takeover, and each then compiled 200 methods, on 0.7 to 1 core. With only the first
compiler that is 0.1, and it runs on 0.9 in place of 0.75.

**The deposed stores warmed up during the takeover.** A store started its warm-up when it first led no shard. After
`cut-acquirers` and `cut-witness` that is the moment of the takeover, and the old site's stores, for which every commit
waits, spent 1.5 cores on it and 2.6 on compiling it. This was the largest single cause, and went unseen because
the script left site a's stores out. A store that has led 20,000 entries now skips it.

**Releasing held requests.** They were released as fast as the loop allowed, from the moment of the lease, which is
0.15 s before the shards have leaders. The rate now starts at 500/s a loop and rises by 2,000/s each second. The
payments submitted during the gap pay for that: their added latency rose from 1.2 to 2.2 s, to about 3.1 s.

**The first run on a new machine** had a generator lag of 0.7 to 1.2 s at p99, three times out of three, and gaps of 5.6 to
7.0 s. The generator's heap grew by the held requests, into memory that the host had not yet backed.

| Rejected | Result |
| --- | --- |
| Compiler threads at nice 19 | `cut-acquirers` 4.4 s against 3.8 s. They still got a core each. |
| All optimizing compiler threads on two cores, with `taskset` | `cut-acquirers` 2.1 s against 4.3 s before the stores' fix. After it 2.1 s either way, with a p99 of 185 against 265 ms. It tunes the benchmark and not the product. |
| Trap limits of 1, which save 13 to 20% of a node's CPU time | Gaps of 4.0 and 5.5 s, on a busy host (wait 903 and 273 s). Compilers still had 6 to 7 cores from 6 to 10 s after the fault, against under 2. With `-XX:-C1ProfileBranches` too, 5.6 s (923 s). |
| Forwarding requests that had already started, in place of refusing them | Not built. It would keep every request's body, CVC included, until its answer. |
| A warm-up with real connectors and replication | Not built. The JIT's log shows a long tail: a method is compiled again for each caller that the warm-up lacks. |

**A busy host decides the result.** In runs in which the virtual CPUs waited 216 to 463 s for the host's, the gaps were 3.0 s
(`cut-witness`), 3.4 s (`cut-database`) and 4.7 s (`cut-acquirers`). At 1,972 s, `cut-database` had not recovered
after 12 s. A loop that is always busy releases few held requests, and the rest are refused after 5 s.

## Final figures

Commit 0c18cc0, with the whole 30 s storm. "Wait" is how long the virtual CPUs waited for the host's during the run.

| Fault | Gap ms | Storm p50, p99 ms | Wait s |
| --- | --- | --- | --- |
| `kill` | 1,758 | 74.6, 100.8 | 4 |
| `kill --acquirer-latency-ms 2000` | 1,660 | 75.3, 110.1 | 27 |
| `pause` | 1,666 | 75.0, 123.2 | 3 |
| `cut-witness` | 1,749 | 134.2, 160.0 | 25 |
| `cut-acquirers` | 2,063 | 132.9, 164.4 | 2 |

Against the tag `baseline`, alternating: `bin/lantern bench takeover --fault cut-database --duration 32
--storm-start 2 --storm-duration 30 --drain-timeout 15`. The ledger checks passed in all six runs.

| | `baseline` | 0c18cc0 |
| --- | --- | --- |
| Gap, s | 18.3, 14.7, 13.3 | 2.6, 2.2, 2.3 |
| Storm p99 after the gap, ms | 332, 281, 140 | 165, 163, 133 |
| p99 of all payments, s | 16.7, 14.9, 12.7 | 3.2, 3.1, 3.1 |
| Refused requests, thousands | 495, 341, 442 | 25, 25, 23 |
| Failed payments | 3,731, 4,311, 2,760 | 421, 506, 393 |
| In doubt and resolved within 5 s | 76%, 63%, 81% | 100% in each |
| Wait, s | 62, 259, 49 | 178, 58, 60 |

No single fault was run ten times on this commit. The 14 runs of all faults on it and on f27b30e, which has the same
takeover code, had gaps of 1.7 to 2.6 s.

A cluster without spare cores recovers slowly. With both sites and the load on one 8-core machine at 12,000/s and a storm of
only 1,000/s, f27b30e's gap was 7.1 s after `cut-witness` and 10.5 s after `kill` with 2 s acquirers.

## Do retries write to the journal?

On 8 cores, `lantern load --rate 5 --duration 40 --replay-share 0`, so that each command is an entry. Entries are
the growth of `lantern_shard_commit_index`, summed over the shards of a site's only store.

| Run | Payments | Requests | Entries | Entries less 2 a payment | Authorizations |
| --- | --- | --- | --- | --- | --- |
| No retries | 179 | 179 | 491 | 133 | 179 |
| `--storm-rate 9000` | 198 | 348,917 | 539 | 143 | 198 |
| The same, two acquirers dropping responses (1,455 answers "pending") | 201 | 327,500 | 548 | 146 | 201 |

The remainder is there without retries too, at 0.72 to 0.74 entries a payment in all three runs. Its source was
not traced then; [webhook progress](replica-cost.md#what-did-not-help) accounts for it.
