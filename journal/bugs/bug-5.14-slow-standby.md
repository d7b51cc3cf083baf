# 5.14: a standby with slow disks never replaced a lost site

**Found by.** A model-run tester. The [fix for slow disks](bug-slow-site-disks.md) at the active site is its cause.

**How it showed.** With fsyncs of 1 s at site b, site a was killed. None of 80 payments was approved in 40 s.

**Cause.** A slow store counts as failed. It could replace a dead leader within the active site, but did not count in the standby's assessment.

**Fix.** The standby's slow stores count while the active site has no gateway, or no store that could lead at any pace. The existing repair then appoints them.
A site in that state cannot win the epoch back, so the epoch does not alternate. Only the witnesses' prediction changes: leases end and logs are sealed as in any takeover.

**Test.** `TakeoverTest.takesOverFromALostSiteAlthoughTheStandbysDisksAreSlow`, whose three cases fail without the fix. `keepsTheEpochWhileTheDisksOfBothSitesAreSlow` guards against alternation.

**On real processes.** The tester's script passes, with 73 of 80 approved. It approved none on the same build without the fix.

**Cost.** This takeover waits 3 s longer than others, for the standby's stability.

## A site that has lost its acquirers or its merchants

**Cause.** Slow stores counted only against a site without gateways or stores. Against any other, the site with prompt stores would have won the epoch back at once.

**Fix.** A site's slow stores count, whether it is active or not, while it has merchants and an acquirer and the other site lacks either. The sites are then compared as if both were prompt, so the epoch does not alternate.

**Test.** `TakeoverTest.takesOverFromASiteWithoutAcquirersAlthoughTheStandbysDisksAreSlow` and `takesOverFromASiteWithoutMerchantsAlthoughTheStandbysDisksAreSlow` fail without the fix.

**On real processes.** With fsyncs of 1 s at site b, site a was cut off from its acquirers. Site b took over once, and 170 of 180 payments were approved in 90 s (one run).

**Cost.** The epoch returns to the prompt site once that has recovered.

**Left.** A slow standby does not replace a site that has lost only some acquirers or shards, and so still serves. That was not tried. `takesOverFromASiteWithOneAcquirerAlthoughTheStandbysDisksAreSlow` is expected to fail.
The status also says that the standby cannot take over, and afterwards that payments are not served, since the slow leaders count as failed.
