# 6.1: `TakeoverIT` fails now and then (open)

**Found by.** CI, before a7cef10: site b took over, but the test found no takeover gap.

**What is established, by reading.** `Timeline.getTakeoverGap` returns nothing exactly when the *last* second of the history is not timely. It says
nothing about the seconds before it, so "no following second was timely" misdescribed the failure. `assertServedAgain` keeps only the payments that were due before
the repair, so that last second has the faster part of 200 payments. With fewer than 100, one payment with over 500 ms added fails the test.

**A recurrence, at 68f75d02.** The case `disk a full` failed. Site b was activated 1.8 s after the fault, and every first request after it was approved or declined.
From the fourth second on, 4 to 6 payments a second had over 500 ms added, at most 646 ms. The generator's scheduling lag was under 30 ms. The cluster was slow
before the fault too, with a median of 185 to 353 ms added and a p99 of up to 556 ms, over a floor of 150 ms. The other cases of that run had gaps of 1.6 to 4.9 s,
against 1.4 to 2.0 s in the run at f4709f6d, 45 minutes earlier on the same machine.

**Not established.** Why those clusters were slow. The host withheld up to 40% of the CPU time earlier that day, but neither that nor the disk's latency was sampled
during the failure. The commits between the two runs were not ruled out by a measurement.

**Fix.** None. The test is unchanged.
