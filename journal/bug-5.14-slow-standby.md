# 5.14: a standby with slow disks never replaced a lost site

**Found by.** A model-run tester. The [fix for slow disks](bug-slow-site-disks.md) at the active site is its cause.

**How it showed.** With fsyncs of 1 s at site b, site a was killed. None of 80 payments was approved in 40 s.

**Cause.** A slow store counts as failed. It could replace a dead leader within the active site, but did not count in the standby's assessment.

**Fix.** The standby's slow stores count while the active site has no gateway, or no store that could lead at any pace. The existing repair then appoints them.
A site in that state cannot win the epoch back, so the epoch does not alternate. Only the witnesses' prediction changes: leases end and logs are sealed as in any takeover.

**Test.** `TakeoverTest.takesOverFromALostSiteAlthoughTheStandbysDisksAreSlow`, whose three cases fail without the fix. `keepsTheEpochWhileTheDisksOfBothSitesAreSlow` guards against alternation.

**On real processes.** The tester's script passes, with 73 of 80 approved. It approved none on the same build without the fix.

**Cost.** This takeover waits 3 s longer than others, for the standby's stability.

**Left.** A slow standby does not replace a site that has lost only its acquirers, its merchants or some shards. A site with prompt stores would win the epoch back at once, so that needs
a new order among the faults, which was not tried. `takesOverFromASiteWithoutAcquirersAlthoughTheStandbysDisksAreSlow` is expected to fail.
The status also says that the standby cannot take over, and afterwards that payments are not served, since the slow leaders count as failed.
