# A store's warm-up through real replication

## Problem

A standby store follows, so it has never run a leader's code when a takeover comes. Its warm-up ran that code with stand-ins for the leadership and the
storage. Elections, the streams to followers and key lookups stayed cold. The stand-ins also gave the JIT wrong types, which is one reason why
its speculation is [off](jit-options.md).

## Options

| Option | Result |
| --- | --- |
| A synthetic shard in the real cluster, led at the standby | Not built. Witnesses and gateways would need a shard that is exempt from the epoch and the ledger, and a mistake there could reach an acquirer |
| A cluster inside the store (chosen) | Three stores and a log replica on one private loop, with the real journal, elections, leaders and storage engine. Only the network, the witnesses and the gateway are stand-ins |

Each round is a takeover with 1,000 payments, as many retries, late results and watches. In one of four, the old site is cut off. The journals were
first kept in the heap, which could have taken 90 MB. They are now files without fsyncs. The warm-up still runs once, because compiled code stays.

## Compiled code that a takeover discards

Methods of the optimizing compiler that one standby store discarded in the 8 s after `kill a`, at 2,000 payments and 2,000 retries a second. These are single
runs on a busy machine, from `-Xlog:deoptimization=debug,jit+compilation=debug`.

| Warm-up | Speculation | Discarded | Compiled by that compiler |
| --- | --- | --- | --- |
| Stand-ins | On | 167 | 360 |
| Real classes | On, without type speculation | 104 | 234 |
| Real classes | `-XX:-C1ProfileBranches` too | 99 | 210 |
| Real classes, with a lost site | `-XX:-C1ProfileBranches -XX:-ProfileInterpreter` | 31 | 171 |

`-XX:-C1ProfileBranches` alone, which [was tried before](jit-options.md), leaves the traps for untaken branches, presumably because the interpreter counts them too.
Most of what remains is Netty's, and the first closed and reopened connections.

## The takeover

`taskset -c 0-19 lantern bench takeover --client multiplexed --fault kill --check responses --warm-up 36 --duration 16 --storm-start 4 --storm-duration 12`
on an otherwise idle 32-core virtual machine: 12,000 payments and 36,000 retries a second, without spare cores. The runs alternated, with under 0.1% of the
time stolen. Commit 5773267b is 6cb02ce8 with the earlier warm-up.

| Stores | Failed checkouts, s | Gap, s |
| --- | --- | --- |
| Warm-up with stand-ins | 2.27, 2.72 | 5.4, 5.1 |
| Warm-up with real classes | 1.21, 2.29 | 3.9, 4.7 |
| The same, with the last row's options above | 2.69, 1.69 | 5.4, 4.4 |

The new warm-up was better in both pairs, but two runs with that spread do not prove it. In these runs each round also lost 500 ms to a retransmission, so
the warm-up served only 45,000 payments. That was fixed afterwards.

## Speculation stays off

Side by side at 24,000/s, µs a payment on the worker loop of one store:

| Options | Active | Standby |
| --- | --- | --- |
| No speculation | 18.6 | 8.0 |
| Without branch profiles | 18.1 | 7.9 |
| Speculation | 17.4 | 7.3 |

That is 6 µs of over 300 for the whole cluster. An earlier run had 11%, and 15 to 17% at 120,000/s. The variant that discards little gains nothing,
and the one that gains discards 100 methods in a takeover. It was not timed in one.
