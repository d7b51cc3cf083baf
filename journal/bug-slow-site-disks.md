# Slow disks at the active site caused no takeover

**Found by.** A model-run tester of this round, before the fixes.

**How it showed.** With fsyncs of 1.5 s, 50 to 90% of payments got 503 for as long as the fault lasted.

**Cause.** A store was failed from 0.8 s into a write, and healthy at the start of the next, so the takeover's confirmation of 0.9 s always restarted.

**Fix.** After two stalled writes in a row, the journal reports the stall until a write is prompt. A single stall is reported as before, so that it causes no additional takeover.

**Test.** `JournalStallTest`, which fails without the fix.

**On real processes.** The tester's script passes: site b takes over, and 0 of 600 later payments are refused.

**Cost.** A store whose every write takes over 0.8 s now counts as failed throughout.
