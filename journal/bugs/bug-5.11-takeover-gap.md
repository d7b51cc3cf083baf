# 5.11: takeover gaps of 4 to 7 s

**No promise is broken.** The brief allows refusals for 30 s. The targets of 2 and 3 s were withdrawn, and the failure model gives its times for a light load.

**Found by.** Model-run [measurements](../earlier-figures.md): 3.7 to 4.0 s at peak on one machine, and 7.4 s at 62,000/s.

**Cause.** The failure model's times are for a light load. At peak the gap also includes a handshake for each held request, and the release of
those requests, which starts at 1,000 a second for each gateway loop so that a cold site is not overrun.

The refusals after a fault that ends just before a takeover, and the later latency spikes, were seen before the edges existed, and were not run again.

**Test.** `EdgeDispatcherTest.releasesTheBacklogOfAGapAtPeakWithin500Millis`, an expected failure, shows the release's part.

**Failed attempt.** Starting the release at 2,000 a second passes that test, and fails `releasesABacklogGraduallyOldestFirstAndLetsNewRequestsPass`, with 644 requests
where 600 is the limit. That limit [protects a cold site](../takeover-gap.md), so the change was not kept.
