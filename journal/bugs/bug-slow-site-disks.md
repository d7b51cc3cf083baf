# Slow disks at the active site caused no takeover

**Found by.** A model-run tester of this round, before the fixes.

**How it showed.** With fsyncs of 1.5 s, 50 to 90% of payments got 503 for as long as the fault lasted.

**Cause.** A store was failed from 0.8 s into a write, and healthy at the start of the next, so the takeover's confirmation of 0.9 s always restarted.

**Fix.** After two stalled writes in a row, the journal reports the stall until a write is prompt. A single stall is reported as before, so that it causes no additional takeover.

**Test.** `JournalStallTest`, which fails without the fix.

**On real processes.** The tester's script passes: site b takes over, and 0 of 600 later payments are refused.

**Cost.** A store whose every write takes over 0.8 s now counts as failed throughout.

## The fix blocked leader repair and takeovers

**Found by.** A model-run tester. With the standby absent and fsyncs of 1 s at both log replicas, a dead leader was never replaced,
and a dead site was not taken over. Release 0.2.0 did both.

**Cause.** A slow node counted as failed in every role, so no candidate had a second location.

**Fix.** The report states the persistent stall separately. A slow node is still failed as a leader, but counts as a follower
and a source until a write takes twice its usual time. A slow store replaces a dead leader if no other store can.

**Test.** `LeaderRepairTest.replacesADeadLeaderWhileTheStandbyIsDownAndDisksAreSlow` fails without the fix.
`TakeoverTest.takesOverFromASiteWhoseDisksAreSlow` guards the first fix.

**On real processes.** New leaders came after 0.6 s, and 0 of 200 payments were refused (one run). Site b took over after
1.6 s, and 0 of 175 were refused (one run).

**Cost.** One optional field. A slow disk that then hangs is noticed later as a follower's.
