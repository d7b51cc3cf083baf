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

## What still misses

**`cut-database` and `cut-acquirers`: 2.5 to 4.4 s.** The old site still accepts connections, so it refuses
20,000 or so payments, and the storm resubmits them at 36,000/s. The new site cannot tell them from new payments,
and must authorize about 48,000/s in its coldest second, on a machine that it shares with both sites and
the load. The next step would be to move the merchants to the standby while the takeover is pending, so that
these payments are held too. It would make a withdrawn takeover cost more.

**The storm's p99.** The held requests drain for about 2 s after the gap, and new payments take 200 to 400 ms
meanwhile. That is 7% of the storm, so it decides the p99. From the fourth second on, p99 is about 100 to 130 ms,
with single seconds near 200 ms, in the runs with evenly spread connections.

**`cut-witness` needs inquiries.** The failure model said that the old gateways report their results, as after
`cut-database`. They cannot: without the witnesses they never learn the new leaders. Of the 6,779 payments in
doubt that were resolved when the run stopped after 32 s, 17% took under 5 s. The new leaders could send
their view to those gateways.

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
