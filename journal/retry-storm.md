# Edges in a retry storm

## Problem

[At full size](full-size.md), a lost site with 108,000 retries/s cost 15 s of failed checkouts, also with a warm standby. Five failures in six were failed connects.
The samples of those runs showed a collapse that sustained itself:

| Observation | Cause |
| --- | --- |
| 25,000 to 38,000 calls waited for 30 s, about as many as all other open calls | Payments in doubt occupied most of the large merchants' connections |
| An edge finished 50 to 60 handshakes a second, with RSA or ECDSA, and had 1,000 evictions pending | The handshake thread also registered and closed 2,000 excess connections a second |
| The compilers were busy throughout | The storm made rare code hot, and they outranked the handshakes |
| 17 of 32 edges sent their merchants away | Their guard ended 10 s after the takeover, and did not stop an eviction that had begun |

**A wrong guess:** that new payments waited behind a stale backlog. The newest handshake already went first. Hardly any started at all.

## Changes

| Change | Instead of |
| --- | --- |
| A call that the takeover left in doubt gets its 202 once it is 3 s old, one call for each overdue handshake | Always, which would cost an ordinary takeover its answers in the call. Or at once, which would fail the checkouts that relays save. So it also waits 0.5 s for an offered response |
| A waiting connection belongs to no loop, and the acceptor closes the excess | Leaving the excess to the kernel. Its queue is oldest first, health checks would wait in it, and each dropped SYN returns several times. Not built |
| Nice values of 0 for the loop, 8 for the acceptor and handshakes, and 19 for the optimizing compiler | 0, 5 to 10, and 0 |
| A handshake thread for each core | One for each core without a loop. On two cores, that thread and the compiler each got 11% of a core, despite ten steps between their priorities |
| No worker loop takes a lock that those threads hold | The address limiter's lock |
| Overdue handshakes prolong the time after a takeover in which no edge counts as slow, by up to a minute | Overdue handshakes at any time. A stalling edge has them too, and must still leave |
| The loops of all edges divide the gateway loops | Each edge's loops divided them, so an edge with one loop wrote to all twelve |
| A gateway's warm-up pays at two synthetic acquirers, through the real connectors | Calling only the codecs |

Repeating a recent 202 from the edge was not built: it could follow the final response that another edge has given, and most retries reach another edge.
Refusing retries during the hold was not built either. An edge cannot recognize one, because a large merchant's retry reaches another edge than its original. By estimate it would save 0.5 s.

## Measurements

`lantern bench takeover --fault kill --check responses` with 2,000 payments/s from 20,000 merchants, 6,000 retries/s for 14 s, ECDSA, and acquirers' limits in proportion. Both edges were pinned
to one core just before the fault, so handshakes were the limit. Two clusters ran side by side on an otherwise idle 32-core virtual machine (AMD EPYC), each on its own half.
Each figure is one run. The versions are 5d8ea3b3 and 10fa5cac, and the acquirers' time is from `Server-Timing`.

| Version | Failed checkouts, s | Handshakes finished in the first 2 s | Compilers from 2 to 5 s, % of the core |
| --- | --- | --- | --- |
| Before | 6.33, 7.45, 8.44 | 509 to 781 | 45 to 62 |
| **All changes** | **2.10, 2.17, 2.62** | 2,468 to 2,528 | 4 to 6 |
| Without the early 202 | 2.17, 2.04 | 2,228, 2,610 | 4 |
| The compiler at 0 | 3.89, 3.30 | 952, 1,266 | 41, 45 |
| The acceptor and handshakes at 0 | 10.97, 10.26 | 3,007, 2,959 | 3 |

- **The order of the priorities decides.** With handshakes at the loop's priority, the most finish and the most checkouts fail, because responses are seconds late.
- **The early 202 gained nothing here,** where the pools regrew within the hold. It stays for edges that finish far fewer handshakes, as at full size, where its separate gain is not measured.
- The other changes were not measured apart. This cluster had one gateway a site, so it says nothing about the division of the gateway loops.
- The gateways' compilers took 23 to 30% of a core from 2 to 5 s with the new warm-up, and 30 to 53% before. The earlier version served fewer requests in that time.

An earlier series had twice the load and four edges on two cores, and its generators reached their open-file limit. It gave 10.4 and 9.2 s before, and 6.2 and 3.7 s at b65ce433, with nice values of 5 and 15.
On one core it gave 14.3 and 8.6 s. At full size, b65ce433 took the storm from 15.0 to 7.7 s.

## What stands in the way

- **The target of 1.1 s is missed.** Of the remaining 2.1 s, 0.9 are payments in doubt, which only [relays](acquirer-relay.md) save. The other 1.2 are first requests of the hold that got no handshake in time:
  12,500 connections were opened in 2 s, 2,500 were served, and three in four carried a retry.
- Below the rate of new merchants' first connections, an edge does not recover until the storm ends. Their unserved payments are retried, and each retry opens another connection.
- Accepting and dropping a connection takes 38 µs, of which the kernel has 24, and 75 µs before it is optimized. Raw descriptors in place of channels could save at most the 14, and were not built.
- A preempted compiler thread can delay a safepoint. In a test program on a machine with five runnable threads for each core, the longest of 312 safepoints took 178 ms at nice values of 15 and 19, against 9 ms at 0.
- A lagging edge still mistakes its own lag for that of most gateways. It then prefers the rest, and uses the others when those have no credits.
