# How to resolve payments in doubt

## Problem

A site that dies at 12,000 payments a second leaves about 10,000 in doubt, and the acquirers allow
500 inquiries a second in total. The targets: the last one resolved within 1.2 times the floor, and
under 1% of the approved ones voided.

## Method

Commit b839c8f has all four policies behind a system property, and the experiment:

    mvn -pl simulation -am test -Dtest=ResolutionPolicyExperiment

It runs the real cluster code in simulated time, one acquirer at a time, with that acquirer's limits
and its share of the payments in flight. Site a is killed after all of them were sent. Acquirer `f`
shows a transaction after 30 to 60 s, and the others exactly at their bound. Times are seconds from
the fault, from one seed, sampled about every 0.9 s. The floor is the shortest lag (or the 3 s
takeover, if longer) plus one inquiry for each payment at the full limit.

## Inquire first against void first

| | a | b | c | d | e | f |
| --- | --- | --- | --- | --- | --- | --- |
| In doubt | 1,294 | 1,581 | 2,026 | 1,860 | 1,746 | 1,436 |
| Floor | 11.6 | 18.8 | 35.3 | 29.8 | 44.9 | 87.4 |
| **Inquire first**: last final answer | 12.6 | 20.4 | 37.8 | 32.6 | 48.2 | 105.6 |
| Approved sales lost | 0 | 0 | 0 | 0 | 0 | 0 |
| **Void first**: last final answer | 3.9 | 3.9 | 3.9 | 3.9 | 3.9 | 3.9 |
| Last void confirmed | 7.4 | 10.8 | 75.2 | 28.2 | 33.4 | 41.3 |
| Approved sales lost | 1,136 | 1,413 | 1,803 | 1,649 | 1,556 | 1,268 |

Voiding first answers in 4 s and loses all 8,825 approved sales. It does not even avoid inquiries at
`d`, which reverses only by its own id. Inquiring first loses none and uses a sixth of the ten
minutes, so it is the policy. Voiding is the fallback, at the 8-minute deadline and when a cutoff
would otherwise be missed.

The floor for `f` assumes that every inquiry from second 30 on succeeds, which no policy can achieve:
an inquiry at second 40 finds a third of the payments. Against that floor the result is 1.21. Against
the bound in its contract (60 s + 57.4 s) it is 0.90. The others are at 1.07 to 1.09, of which 0.05
is the pacer's margin.

## When to ask

The research suggested waiting out the visibility bound before the first inquiry, since an earlier
"not found" proves nothing. But the rate that goes unused during the wait cannot be saved up.

| | a | b | c | d | e | f |
| --- | --- | --- | --- | --- | --- | --- |
| Wait for the bound: last final answer | 14.3 | 23.9 | 41.3 | 36.1 | 51.7 | 125.6 |
| Ask early and repeat | 12.6 | 20.4 | 37.8 | 32.6 | 48.2 | 105.6 |
| Inquiries, waiting | 1,294 | 1,581 | 2,026 | 1,860 | 1,746 | 1,436 |
| Inquiries, early | 1,294 | 1,604 | 3,254 | 2,073 | 2,132 | 2,435 |

Asking early gains 2 to 20 s for 29% more inquiries, all within the limits. The bound now only decides
whether "not found" leads to a void.

## The order of inquiries

Each retrying merchant retried about once a second. The figure is their mean wait for a final answer.

| | a | b | c | d | e | f |
| --- | --- | --- | --- | --- | --- | --- |
| A fifth retry, arrival order | 8.7 | 12.7 | 27.7 | 20.2 | 30.7 | 77.5 |
| A fifth retry, retried payments first | 5.5 | 6.3 | 19.2 | 9.8 | 15.9 | 52.8 |
| All retry, arrival order | | | | | 30.7 | |
| All retry, retried payments first | | | | | 30.7 | |

Priority saves a retrying minority a third to a half of its wait, which the others pay for. It delayed
the last answer at `f` from 105.6 to 109.1 s, because repeated early inquiries displace first ones. In
the storm that the product is built for everybody retries, and it gains nothing. It also rewards
polling over webhooks, and would put the merchants who use webhooks first in line to be voided.
Arrival order stays.

## Where the backlog waits

This was reasoned, not measured. If leaders pushed calls into a queue at the gateway, each would need a
window large enough to use the whole rate when it is the last shard with work. With 12 shards that
queues many seconds of calls, which a late report (P4) can no longer cancel. The gateway therefore
pulls at most 200 ms of calls at a time.

The pacer started at 97% of the limit. The simulators count exact one-second windows, where 97% plus a
20 ms burst leaves no room for jitter, so it ran at 95%.

## Inquiries that the network holds

The [audit](independent-audit.md) saw 615 and 626 inquiries in one second when a deposed site's acquirer
links healed. That site's calls had timed out, its lanes had written inquiries into connections that were
already silent, and all of them arrived at once, on top of the new site's 475/s. The new site cannot know
when that will happen, so the burst needs a bound, and the bound needs permanent room.

| Option | Result |
| --- | --- |
| Abort a silent connection | Not enough alone: a proxy or the acquirer's own kernel can hold requests too, and the connection is kept for late approvals. Connections now do close with a reset, so that the kernel stops retransmitting. |
| Stop when the connection counts as unreachable | Reasoned: that takes 0.7 s, which is 330 inquiries. |
| A fixed window of unanswered inquiries | Reasoned: about 96 are unanswered in normal operation, four times the room. |
| A fixed window of unanswered echoes | Reasoned: it caps the rate at a distant acquirer, and P7 counts on the whole rate. |
| **Stop while an echo is overdue** | The network holds one round trip and the margin: 15 inquiries over the six lanes, at a 25 ms margin and no distance. |

The first version had a 40 ms margin and ran at 90%. `BatchCloseTest` rejected it: with 10,000 in doubt at `e`
when the drain margin starts, the slower lane made the close void approved sales. At 94% the six lanes send at
most 480 in any second, so the worst case is 495.

## At peak, with real processes

The same policies (b839c8f's change, applied to dd5b35a) at the full 12,000/s, with the acquirers' real
limits and lags. One run each on an 8-core virtual machine: one gateway and one store a site, 4 shards,
`--direct-links true`, `kill a`. Merchants retried with their SDK's backoff, without a storm. Times are seconds
from the fault to the decision in the ledger.

| | Inquire first | Void first |
| --- | --- | --- |
| In doubt | 11,957 | 11,063 |
| Final answer: mean, last | 29.6, 112.1 | 1.9, 1.9 |
| Last answer at a, b, c, d, e, f | 18.1, 27.2, 41.5, 36.6, 53.3, 112.1 | 1.9 at each |
| Last reversal that matched | None needed | 74.1 |
| Approved by the acquirer, and lost | **0 of 10,678** | **9,816 of 9,816** |
| Inquiries, none rate-limited | 14,368 | 2,045 |

For the order, a second generator sent four fifths of the payments and was killed with the site, so that only
a fifth of the payments in doubt were retried.

| Mean wait | Retried payments | The others | Last answer |
| --- | --- | --- | --- |
| A fifth retry, arrival order | 28.0 | 28.0 | 109.6 |
| A fifth retry, retried payments first | 17.0 | 31.9 | 111.5 |
| All retry, arrival order | 29.6 | | 112.1 |
| All retry, retried payments first | 29.3 | | 111.7 |

Both agree with the simulation, and the choices stand. This small cluster needed 7.6 s and more to serve new
payments promptly again when all the load continued.

## An earlier check with real processes

One run for each fault, on an otherwise idle 8-core VM with one store and one gateway a site. It
cannot carry 12,000 payments a second, so both the load (4,800/s) and the acquirers' limits were
scaled by 0.4, which leaves the floors as they are. Lags were unshortened.

| `kill a`, takeover gap 2.1 s | a | b | c | d | e | f |
| --- | --- | --- | --- | --- | --- | --- |
| Payments inquired about | 600 | 701 | 900 | 785 | 788 | 627 |
| Floor | 12.1 | 19.6 | 37.5 | 31.2 | 49.4 | 92.7 (122.7 at the bound) |
| Last inquiry | 13.4 | 21.4 | 39.0 | 34.3 | 51.6 | 112.4 |

None of the 5,543 inquiries was rate-limited. 338 payments failed, and no reversal matched an
approval, so no approved sale was lost. With `cut-database a`, the acquirers received no inquiry at
all, and the longest of 4,292 pending or in-doubt payments took 4.2 s.
