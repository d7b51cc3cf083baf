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
| (e) Clocks are ahead at two locations | Fixed, except for requests of the first seconds after the error starts or a shard's leader changes, and while the host answers no batch call. Those fall under (d). |

## Cases without a fix

Three facts of a host's contract apply to each. It settles every live sale at its cutoff, without a call from Lantern. Only a void ends a live sale. And only a response, an inquiry or the list shows that one exists.

- **(a) It refuses every void until its cutoff.** For a duplicate, both approvals are live, so both settle whatever Lantern does. For a failed sale, the only other course is to report
  it as approved or to keep it pending. It fails only if no inquiry showed an approval, so "approved" would be false in the run in which the request never arrived, which looks the same.
  "Pending" is limited to 10 minutes, and the cutoff can be a day away.
- **(c) It refuses its list until its cutoff.** A copy whose response was lost looks the same as no copy. A void by reference would also end the approved original, and a void by id needs the id.
  That leaves one inquiry for each sale. `e` gets 12% of the payments and allows 50 inquiries a second, so that is impossible above 417 payments a second in total. The sweep starts 10 minutes back and takes 90% of the limit, so a refusal that starts in the drain margin lowers that rate.
  Since the list is now [read during the day](bug-5.9-close-misses-cutoff.md), only the copies of the time in which it is refused are affected.
- **(d) It has no age limit.** The network can deliver a request after Lantern's last call before the cutoff, whenever that is. An earlier void matched nothing and blocks nothing, and no later call precedes the cutoff.

The refund and the exception remain for these.

## Check of those proofs

A model-run review that had not written them tried to refute (a) and (d) against the code and the simulators. Both hold only under assumptions that they do not state.

- **(a) ignores the list.** If the host refuses inquiries and voids but serves its list, the two runs do not look the same: the list shows the approval. The resolver does not read it, so the sale fails and settles.
  `RefusedInquiryTest.failsNoSaleThatTheListShowsAsApproved` shows that for 4 of 5 sales, and is expected to fail. Deciding from the list is a fix that was not tried.
- **Both assume that Lantern sends a sale.** The hosts also take an authorization and a separate capture, deduplicate captures, and never settle an authorization alone. Sent that way, a copy or a late request
  would only hold funds. It would still not be voided in time, and every payment would cost a second call and a capture that can be in doubt. It was not tried.

For a sale, the argument about a duplicate in (a) and the whole of (d) hold.

## Tests

`HostCloseTest.settlesNoDuplicateByACloseOnCommandWhileACallIsRefused`, `endsACloseOnCommandAtTheCutoffIfAVoidStaysRefused` and `HostClockTest` cover the fixes. `HostClockTest` was not run without its fix.
`HostCloseTest.settlesNoDuplicateAtAHostThatRefusesItsList` was expected to fail before the sweep.
`HostCloseTest.settlesNoDuplicateAtAHostThatRefusesEveryVoid`, `InquirySweepTest.settlesNoDuplicateAtAHostWithoutAListThatTakesOneInquiryASecond`,
`StuckOperationTest.settlesNoFailedSaleAtAHostWithoutAnAgeLimit` and `HostClockTest.postdatesNoRequestWhenAClockErrorStarts` are expected to fail.
`StuckCloseTest.refundsOnlyTheDuplicateWhoseVoidIsRefusedAfterACloseOnCommand` required the early close. It now requires that none is sent until the operator's command, and then the same refund.

On real processes, `e` held 7 copies while it refused voids, and then 6 while it refused its list. Each close on command raised `voids_overdue` without an amount, sent no close, and settled no duplicate once the calls were accepted.
With both sites' clocks an hour ahead, 0 of 10 requests that arrived after the close settled, and 60 of 60 timely payments succeeded. That script was not run without the fix.
With a proxy that copied each sale and dropped the copy's response, `e` refused its list until its cutoff. It settled 118 of 118 copies without the sweep, and 0 of 108 with it.

## Cost

A host that refuses a void or its list can drain for up to a day, unless an operator forces the close. While clocks differ, each host costs one request to each shard every 2 s, and each intent 8 bytes (format 3).
If the host's own clock is then corrected by more than its age limit, it declines payments until the next reading.
