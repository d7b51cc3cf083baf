# Simulating days of settlement

## The problem

A million schedules passed on 0.1.0, and a review then found a dozen ways in which a failed sale
settles or an approved one does not. The schedules could not have found them. They lasted 25 s, reached
no scheduled cutoff, and ended every fault before they checked anything. Their acquirers refused
nothing for good, and a cut took all of a gateway's links or none.

## Reaching several cutoffs

| Option | Verdict |
| --- | --- |
| Run whole days | A simulated second costs about 3 ms, mostly the witnesses' ticks, so a day takes over four minutes. |
| A day length in the acquirer's profile | A test hook in the product, and 0.1.0 could not be run with it. |
| A faster wall clock | The cutoff follows the monotonic clock between two readings of the acquirer's, so the two disagree. |
| **Jump both clocks between cutoffs** | The product sees every machine suspended, which it must survive anyway. No product change. |

The jump has a cost in realism: work that takes minutes of retries, such as a refund under permanent
5xx, gets only a minute a day. The first version reported those as liveness failures. A schedule
that still has a pending key now runs 15 more minutes, and counts cutoffs from the decision.

The target was 0.3 core-seconds a schedule. It cost 0.56 with the code of 0.1.0 and 0.8 to 1.1
after the fixes, on virtual machines with eight cores. In a profile, 41% was the witnesses' tick.

## Making a schedule cheaper

A timing wheel replaced the event heap (e1333a0), the witnesses' tick got cheaper (050e247), and
idle ticks run at half their rate (64f8156). What each gained alone was not recorded. The last has a price: a
reverted fix for restores was found in 111 of 2,000 seeds, not 152, so those days keep exact ticks (4149b59).

A schedule now costs 0.43 core-seconds over 1,200 seeds, compilation included, on a shared 32-core virtual machine
(Xeon, 2.1 GHz). That is not the machine of the figures above. The profile is flat: the witnesses' tick
has 22%, the shards' tick 13%, and no method of the project over 3.5% with its library calls. JVM options were
tried once each, concurrently, on 400 seeds with two threads, the serial collector and huge pages:

| Options | Core-seconds |
| --- | --- |
| A young generation of 1 GiB | 162, of which about a third is outside the schedules' threads |
| One of 32 MiB, to fit the cache | 180 |
| Compact object headers | 163 |
| More inlining and type profiling | 194 |
| **Less inlining**: `-XX:InlineSmallCode=1000 -XX:FreqInlineSize=120` | 143 |

Such short runs mostly compare the compiler's work, so `bin/simulate` keeps its options. Nothing came near
the factor of three that a million schedules in 35 core-hours would have needed.

On a 32-core AMD EPYC machine a schedule costs 0.24 core-seconds in nine JVMs of four threads, with the serial collector and a young
generation of 2 GiB. Other options ran concurrently with those defaults, once each on 2,000 or 3,000 seeds. None gained over 2%: less inlining, more
inlining, forced inlining of maps and iterators, type profiles, uncompressed pointers, compact headers, and the Graal compiler, which was 8% slower.

`chrt --idle` alone did not confine a campaign to idle time. With scheduler autogroups it ranks threads
only within one terminal session, so the campaign also needs `setsid`, and 19 in its `/proc/PID/autogroup`.

## The invariants had to be stricter than the promise

"Nothing that failed settles without an exception" holds on 0.1.0 under a backlog: the stray settles,
and is then reported and refunded. So the checker also requires that no stray settles when nothing
stood in the way of its void, and the link, backlog and rejection faults never end.

That rule first excused any disruption in the 35 s before the settlement. A planted bug that skips
reconciliation then went unnoticed, because it closed early, while the disruption was still recent. The
window now ends at the cutoff.

## On 0.1.0

The simulator was built against commit 7dee7a3, with no change to the product. Each row turns on the
named faults; time, target, call kinds and shares are random. A seed counts under its first violation.

| Known fault | Faults on | Violation | Seeds |
| --- | --- | --- | --- |
| The designated gateway loses a link | `gateway_link` | An approval never settles; a failed sale settles with no exception; any | 134; 15; 346 of 500 |
| A backlog of cancellations or captures delays voids | `outage,backlog` | A stray settles although nothing prevented its void. Both kinds of backlog occur among the seeds | 13 of 1,000 |
| A capture that is always rejected | `permanent_rejections` | An approval never settles; a key has no outcome | 22; 23 of 500 |
| A refused void | The same | A stray stays, with no exception | 35 of 500 |
| A stuck item, then a close on command | `outage,permanent_rejections,manual_close` | The close does not end in 5 minutes. This limit was too short: it also catches an operation that waits 8 minutes for its void | 271 of 500 |
| Strays' refunds end as `refund_failed` | `outage,triggered_outage,permanent_rejections` | A stray's refund fails although it was not refused. The seed has 5xx on refunds, not the reported 10 s outage | 1 of 1,500 |
| A restore | `restore` | An approval is voided; is refunded; never settles; any | 154; 94; 20; 375 of 500 |
| An acquirer is renamed or removed | `configuration_change` in 15% of the seeds | An approval is voided; never settles; is refunded | 62; 53; 6 of 2,000 |
| A refund fails in an outage | `outage` | An accepted refund is not paid | 61 of 500 |
| Not known before | `outage,permanent_rejections` | A stray is refunded twice, after the void of its first refund was refused | 2 of 500 |

With the faults that each seed picks, 2,147 of 4,000 failed. With `outage` alone, the only violation
is the refund's, so the other rows are not noise of the checker. Three known faults are out of reach
or were not isolated: the ISO codes are in the connector, the scan of a new acquirer's first close is
a matter of speed, and no failing seed was traced to a lost `settle` command.

## On the fixes

| Found | Cause |
| --- | --- |
| A captured payment is voided after a restore | The inquiry listed the partial capture's amount, which was taken for a partial approval |
| A capture settles twice after a restore | Its new attempt was open while the lost batch's report was matched |
| Every close gets a mismatch for ever | The lost history had uploaded more parts than the restored ledger has |
| An accepted refund fails after eight 5xx | Voided attempts counted as refusals |
| A deferred capture is never sent | A held refund stayed first in the queue |
| No node serves after a rename is undone | The new name had been admitted as an acquirer in use |
| A held approval is voided or refunded after a restore | It was open in the archive, and its inquiries were refused until a deadline |
| A refund is uploaded again after a restore, with no transaction id | Its void found it settled, and only hosts were then asked for the id |
| References are reused after a restore | The lost history had a hold of its own, and an adoption moved the sequence into its range |
| A refund from before a gap waits for ever | Any open exception at its acquirer held it back. Now only a lost refund of the same amount does |
| With real processes: an adopted refund is exported under a reference that the acquirer never saw | The ledger posts it through an attempt that is never sent |
| A refund is uploaded twice after a restore (37739) | The report and the ledger had it under different references in one batch, so it counted as missing and was resubmitted |
| A capture is voided, or a sale settles twice, after a restore | The request had been duplicated, and the resolver adopted the copy that the lost history had not used. Found by tests written for the seeds under "Changed expectations" |
| A capture is declined although it settled (938f584) | Its first send got no result, and eight rejected repetitions counted as a decline. Found once the checker was [tightened](review-changed-tests.md#expectations-that-changed-since-7dee7a3) |
| Cancellations and queued refunds wait until the next close (050e247) | The search for a gap started only if a poll saw the recovery hold, which could end between two polls |
| An approved capture never settles, with no exception (506d989) | The search dropped a captured line whose authorization was still in doubt |
| By reading, not by a schedule: a lost sale raises no exception (d9186d9) | The search waited for the visibility lag only after a change of epoch, and adopting survivors needs none |
| By review: the retry of a lost refund is paid again, and that of a lost capture is declined (7f0b4c9) | Only queued refunds were guarded. Simulated merchants gave up at a restore, and the checker excused their keys. They now retry (c686584), and 43 of 200 restore schedules fail without the fix |
| The same for an adopted payment's refund (528e6ba) | The lost history had a hold of its own, so the payment lay beyond the end of the gap |
| A merchant holds a refund's approval, and nothing is paid or raised (3cc9530) | The refund was open at the gap and was voided, and the acquirer declined its repetition |
| By reading: the retry of a refund of the remainder is paid again | Two refunds of its payment were lost, so it matched neither amount. New requests now follow the rule of queued refunds. The checker still excuses this case; `RetryAfterGapTest` covers it |
| A lost refund's retry is paid (1386988, fixed by 0886181) | The search read the list just after a batch had closed, and ended 0.3 s before that batch's report was matched. It now inquires about the batch after the list, and waits for the match |
| The search never ends, so a lost sale raises no exception (1441717, fixed by 0886181) | It tells a refused reference from an outage by asking about the last answered one, which the acquirer had begun to refuse too. That reference now advances |

A wrong guess followed the first of those two: that a host's own cutoff also takes lines off the list, so that a restore across a cutoff misses them. A second search by
reference was built and dropped, because the list's contract, and the sandbox, keep a line until Lantern closes its batch. A connector must keep to that.

A payment that is open in the archive and gets no answer has three possible ends. Keeping it pending
would stop its batch, because only captures and refunds can move to the next one. Voiding it can take
back an approval that a merchant holds. The ledger therefore fails it, sends no void, and raises
`void_withheld`. Such a payment could not be adopted, because a final operation never changes (P2), so
it [now stays pending](refused-batches-and-withheld-payments.md).

## Changed expectations

- After `adopt-survivors`, a replication schedule allows 6.4 s more for each shard until every key has
  an outcome. A refund from before the gap waits for the search, which takes 128 inquiries a shard at
  an acquirer without a list. One seed with many shards exceeded the five minutes while it made progress.
- After a restore, the ledger may hold the other approval of a duplicated request (23377, 31633, 34179,
  35810). Nothing tells the two apart unless one was captured or has settled, and no merchant sees a
  transaction id. Withholding the void would charge the customer twice at a host. The checker now reads
  the restored ledger, and applies every rule to the copy that it holds for the same key and amount.
  The void of a copy that was captured is still a violation.
- At an acquirer without a list, a stray was excused if it arrived after the first close. It is now
  excused only if a cut held it in the network, or if it is a copy.
- A settled stray was excused only if its sender's clock was ahead. It is now also excused by a refused
  call or a recent disruption. Replication schedules record neither, so their check is unchanged.
- A payment may stay pending, and may settle, behind its open `void_withheld` exception (b33fa5c, be99b3c). A refund
  that the lost history declined may be paid after a restore (08b09c7). A reference whose inquiry is refused
  does not extend the search for a gap (be99b3c).
- A refund whose inquiries fail has 41 minutes, not 15, to get an outcome or an exception: the fifth void raises
  it, and each can follow 8 minutes of inquiries (be99b3c). That rule looked only at the refund's first
  reference. In seed 184522 the refund was deferred without a send, and the inquiries about its later attempts
  failed. The rule now covers each of its own attempts. The product raised the exception at the fifth void.
- An upgrade ends when every shard leader has reported the view with the new format, not when the witnesses commit it.
  In seed 175351 the witnesses raised the format while they were isolated. A refund that a gateway without a lease could not
  send then failed as not sent, as in 0.1.0, instead of being deferred. The answer was true, and nothing was paid.
- A large cluster gets 90 s more to regain redundancy whenever a replica has moved. In replication seed 2005713, with
  64 shards, it was fully redundant for one poll between two moves, which ended that allowance while a shard still moved
  every 5 s. The allowance now ends after two consecutive polls. Accepting the first poll also passed, but would check less.
- Both approvals of a duplicated sale can settle in one host batch before a restore, if the void gets no answer (1130264). The restored
  ledger kept the other approval and refunded the first, which leaves the customer one charge. The checker now accepts either
  copy if both settled at the same time.

An [independent check](review-changed-tests.md) then tightened three of these (c686584). The 41 minutes need a permanent fault, and a
cutoff and every check follow them. A reference counts as skipped only after six unanswered inquiries. An upgrade must end; with the
format's change disabled, 20 of 20 schedules fail. The first two have no test of their own.

## Campaigns

Each seed picks its own faults, and reproduces only on the same code.

| Commit | Kind | Seeds | Failed |
| --- | --- | --- | --- |
| 6ee9e63 | Settlement | 0 to 49,999 | 12. Three were fixed by e37c06a, and the others have a fix or a changed expectation; see also [the close under a backlog](close-under-a-backlog.md#other-seeds-of-the-same-run) |
| fcdef4f | Settlement | 0 to 50,049 | None, before the checker was tightened |
| d9186d9 | Settlement | 100,000 to 163,999 | None. An interrupted run of later seeds, which is not counted, found 184522 |
| 30f5292 | Settlement | 168,000 to 263,999 | 175351 and 184522 |
| 30f5292 | Replication | 2,000,000 to 2,009,999 | 2005713 |
| 30f5292 | Edge | 2,000,000 to 2,004,999 | None |
| 382205a | Replication | 2,005,000 to 2,014,999 | None |
| 382205a | Edge | 2,005,000 to 2,009,999 | None |
| 7605823 | Settlement | 1,000,000 to 1,089,999 | None |
| 14b8300 | Settlement | 1,090,000 to 1,179,999 | 1130264 |
| 472d767 | Settlement | 1,180,000 to 1,269,999 | None |
| b188a38, where merchants retry after a restore | Settlement | 1,270,000 to 1,539,999 | 1386988 and 1441717 |
| 5c60b48 | Settlement | 1,540,000 to 1,664,999 | None |
| 0c08434 | Settlement | 1,665,000 to 1,789,999, and 3,000,000 to 3,059,999 | 1720840 |
| a633293d | Each of the three kinds | 4,000,000 to 4,017,999 | Seven settlement seeds, [listed with 6.6](bugs/bug-6.6-simulator-blind-spots.md#the-campaign-of-a633293d) |

Seeds 175351, 184522, 2005713 and 1130264 pass on the same product code with their changed expectations, and 1386988 and 1441717 with their fix.
Seed 1720840 [is fixed](bugs/bug-3.1-capture-without-exception.md).
The runs that found 938f584, 050e247 and 506d989 were not recorded. No commit has run a million settlement schedules; that takes 67 core-hours
on the AMD machine.
