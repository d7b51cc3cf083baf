# A failed or duplicate sale settled at a host

Model-run reviews recorded five triggers as limits. In each, the sale settles and is refunded afterwards.

## Cause

A host settles everything that is open, at its cutoff and at Lantern's close. The close was sent when its timeouts ended, even a day before the cutoff.
And a request carried the cluster's time, so clocks that were ahead kept it within the host's age limit.

## Fix

A host's batch is closed only after a pass over a complete list has found no unsettled stray. After the timeout the close raises `voids_overdue`, keeps voiding, and reads the list every 10 s.
That exception no longer shows the whole batch's charges as its amount (F65).

While the cluster's clock or the journal's time is over 3 s ahead of a host's, the gateway with its duty reads the host's time every 2 s and passes it to the shard leaders.
They store it in each intent, so that either site can still rebuild a reversal. A reading expires after 6 s, since a stale one would get requests declined.

| Trigger | Result |
| --- | --- |
| (b) The host refuses a void for one margin, in a close on command | Fixed. The close waits for the void, the cutoff or an operator. |
| (c) The host refuses its list, and Lantern closes | Fixed in the same way. |
| (c) The host refuses its list until its cutoff | Fixed by the [sweep of inquiries](bug-1.9-duplicate-not-voided.md#the-sweep), as far as the inquiry limit reaches before the cutoff. |
| (e) Clocks are ahead at two locations | Fixed, except for requests that precede a leader's first reading although [its own clock has not just stepped](#the-first-seconds-of-a-clock-error). Those fall under (d). |

## The list decides a sale in doubt

If the host refused inquiries and voids but served its list, the sale failed and settled, although the list showed its approval. Every 10 s, `InDoubtScan` now asks the shards for the sales and refunds in doubt
whose inquiries fail: three times for the operation, or three times in a row at its shard. It reads the recent end of the list, and reports a line with the same kind, reference, amount and currency as a late response (P4).
The first decision still wins, and a further copy is a stray. An operation from before a gap is left out, since only an inquiry shows which copy a lost history adopted.

The list is read at 20,000 lines a second, from 5 to 10 minutes back. After the duty has moved, that is from the start of the batch, until the scan for duplicates has made two passes.
A list that takes longer than the sale's 8 minutes, or than the close allows, does not save it. That was not run.

## A copy that was undecided during the pass

In `cold` 1046000258 on 4a65a830, the close read the list 31 s before the cutoff, and found both copies of a sale undecided. That pass suspended `StraySweep`.
`InDoubtScan` approved the first copy 13 s later. The next pass waited for the last open operation, and the backlog of inquiries outlasted the cutoff, so the second copy settled.

| Option | Result |
| --- | --- |
| The scan reports every copy with its approval | Not built. It misses a decision by a late response, a copy before the scan's first cursor, and one that is listed after the scan |
| The sweep continues while operations are open | Not built. It reads the whole list every 2 s, and a long list delays each void |
| `UndecidedLines` keeps the pass's undecided sales and refunds, and asks the shards about them every 500 ms | Chosen. It reads no list, does not depend on what decides the operation, and proposes only the commands of a pass, so replicas of 0.3.0 apply them |

Every case of `UndecidedDuplicateTest` fails without the fix. With the fix added to 4a65a830, the seed voids that copy and passes. It ran only in the simulator, and the cost of the checks for a large backlog was not measured.
Copies still settle if their operation is undecided at the cutoff, or is decided too late for a void.

## The first seconds of a clock error

A leader whose wall clock steps forward by over 3 s dates a host's requests without that step for up to 6 s, until it has a reading of the host's clock.
The first version also took the correction of a step back for such a step. Requests were then an hour old for 6 s, which a host declines, so a step back is now ignored as the journal's time ignores it.
A leader whose clock went back for good therefore sees only a later step that passes its earlier time.

Requests still carry the cluster's time for up to a reading's period after the host's own clock steps back, which nothing but a reading shows. The same holds for a new leader while the clocks are ahead, and while the host answers no batch call.
Keeping sales from the host until a reading arrives would close those two, but would take each host out of service at every takeover and whenever its batch calls fail. That was not tried.

## Cases without a fix

Three facts of a host's contract apply to each. It settles every live sale at its cutoff, without a call from Lantern. Only a void ends a live sale. And only a response, an inquiry or the list shows that one exists.

- **(a) It refuses every void until its cutoff.** For a duplicate, both approvals are live, so both settle whatever Lantern does. For a failed sale, the only other course is to report
  it as approved or to keep it pending. It fails only if neither an inquiry nor the list showed an approval, so "approved" would be false in the run in which the request never arrived, which looks the same.
  "Pending" is limited to 10 minutes, and the cutoff can be a day away.
- **(c) It refuses its list until its cutoff.** A copy whose response was lost looks the same as no copy. A void by reference would also end the approved original, and a void by id needs the id.
  That leaves one inquiry for each sale. `e` gets 12% of the payments and allows 50 inquiries a second, so that is impossible above 417 payments a second in total. The sweep starts 10 minutes back and takes 90% of the limit, so a refusal that starts in the drain margin lowers that rate.
  Since the list is now [read during the day](bug-5.9-close-misses-cutoff.md), only the copies of the time in which it is refused are affected.
- **(d) It has no age limit.** The network can deliver a request after Lantern's last call before the cutoff, whenever that is. An earlier void matched nothing and blocks nothing, and no later call precedes the cutoff.

The refund and the exception remain for these.

## Check of those proofs

A model-run review that had not written them tried to refute (a) and (d) against the code and the simulators. Both hold only under assumptions that they do not state.

- **(a) ignored the list.** That is [fixed](#the-list-decides-a-sale-in-doubt). The argument about a failed sale now covers a host that refuses its list too.
- **Both assume that Lantern sends a sale.** The hosts also take an authorization and a separate capture, deduplicate captures, and never settle an authorization alone. Sent that way, a copy or a late request
  would only hold funds. It would still not be voided in time, and every payment would cost a second call and a capture that can be in doubt. It was not tried: it changes the protocol of every payment at a host.

For a sale, the argument about a duplicate in (a) and the whole of (d) hold.

## Tests

`HostCloseTest.settlesNoDuplicateByACloseOnCommandWhileACallIsRefused`, `endsACloseOnCommandAtTheCutoffIfAVoidStaysRefused` and `HostClockTest` cover the fixes. `HostClockTest` was not run without its fix.
`HostCloseTest.settlesNoDuplicateAtAHostThatRefusesItsList` was expected to fail before the sweep.
`HostCloseTest.settlesNoDuplicateAtAHostThatRefusesEveryVoid`, `InquirySweepTest.settlesNoDuplicateAtAHostWithoutAListThatTakesOneInquiryASecond`,
`StuckOperationTest.settlesNoFailedSaleAtAHostWithoutAnAgeLimit` and `HostClockTest.postdatesNoRequestWhenTheHostsClockStepsBack` are expected to fail.
`RefusedInquiryTest.failsNoSaleThatTheListShowsAsApproved` and `HostClockTest.postdatesNoRequestWhenAClockErrorStarts` were expected to fail before their fixes.
`HostClockTest.backdatesNoRequestWhenClocksThatWereBehindAreCorrected` failed with the first version of the second. That fix ran only in the simulator.

Fifteen simulated cases made failed sales or voided refunds by refusing only inquiries and voids. They now also refuse the list, most of them until the first void, and their assertions are unchanged.
The scan's requests moved the timing of `SurvivorAdoptionTest.adoptsTheStandbysLogInsteadOfAStaleOneInTheActiveSite`, which then counted two entries as surviving that the killed standby had not synced.
It now declares the loss after the restart, and also requires that the standby has every entry that was committed when it was killed.
`StuckCloseTest.refundsOnlyTheDuplicateWhoseVoidIsRefusedAfterACloseOnCommand` required the early close. It now requires that none is sent until the operator's command, and then the same refund.

On real processes, `e` held 7 copies while it refused voids, and then 6 while it refused its list. Each close on command raised `voids_overdue` without an amount, sent no close, and settled no duplicate once the calls were accepted.
With both sites' clocks an hour ahead, 0 of 10 requests that arrived after the close settled, and 60 of 60 timely payments succeeded. That script was not run without the fix.
With a proxy that copied each sale and dropped the copy's response, `e` refused its list until its cutoff. It settled 118 of 118 copies without the sweep, and 0 of 108 with it.
With responses dropped and `reject-recovery` at every acquirer, 28 of 28 sales at the hosts were approved when checked about a minute later, and 0 of 26 without the scan. All 200 approvals of that run then settled once, without an exception.

## Cost

Each acquirer with a list costs one status request to each shard every 10 s, and up to 10 list calls a second while its inquiries fail. A payment that the list decides has no approval code in the journal.

A host that refuses a void or its list can drain for up to a day, unless an operator forces the close. While clocks differ, each host costs one request to each shard every 2 s, and each intent 8 bytes (format 3).
If the host's own clock is then corrected by more than its age limit, it declines payments until the next reading.
