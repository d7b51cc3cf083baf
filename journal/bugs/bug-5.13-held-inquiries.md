# 5.13: held inquiries exceeded a distant acquirer's limit

**Found.** It was a documented limit; see [the resolution policy](../resolution-policy.md).

**Cause.** A cut network holds the calls of up to two round trips and 25 ms, and the unused 6% covered that only up to 10 ms.

**Fix.** The sender lengthens its interval by twice the measured round trip beyond 10 ms.

**Test.** `EchoMonitorTest.leavesRoomInTheLimitForTheCallsThatACutHolds` fails at 30, 100 and 200 ms without the fix.

**On real processes.** An acquirer 60 ms away, with a limit of 25, got at most 21 inquiries in a second through eight cuts of 0.5 s.
That run shows little: between the cuts the sender reached only 12 a second, and there was no takeover.

**Cost.** By the formula, inquiries and voids go at 86% of the limit for 60 ms, and 69% for 200 ms.

## The backlog at a distant acquirer

The caps on payments in doubt assumed 94%, so beyond about 145 ms a full backlog reached the 8-minute void before its last inquiries.

**Fix.** A gateway loop lowers its cap, and the rate at which it expects the backlog to drain, by the same factor as the sender. So does a shard leader, to which the sender reports
its round trip. The leader decides before any proposal, and uses the old cap until it has a report.

**Test.** `DistantAcquirerTest` voids 242 approved payments without the fix, and none with it. `WeightedRouterTest.admitsNoMoreThanADistantAcquirerIsAskedAboutBeforeTheDecisionTimeout`
fails without it too. It was not run on real processes, where it takes a full backlog and 8 minutes.

**Cost.** One optional field, and a cap that is 9% lower at 60 ms and 26% at 200 ms. A backlog that a nearer site admitted is sized for that site's rate.

## The held calls of a more distant site

**Open.** A sender measures only its own round trip. `EchoMonitorTest.leavesRoomInTheLimitForTheHeldCallsOfAMoreDistantSite` is expected to fail.

**Failed attempt.** Every sender assumed that the other site is 60 ms farther away, the round trip between the sites. Sending to a near acquirer at 84% of its limit in place of 94% made a close void
approved payments in `BatchCloseTest.meetsTheCutoffWithTenThousandPaymentsInDoubt`. That is worse than a few refused inquiries.
Left to try: pass each site's round trips through the witnesses.

On real processes the lower cap at first did not hold at 200 ms, because [the round trip was underestimated](bug-round-trip-underestimated.md).
