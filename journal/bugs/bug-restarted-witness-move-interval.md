# Restarted witnesses move the epoch for slowness again within 10 minutes

**Open.**

**Found by:** a model-run tester, on real processes.

**How it showed:** the epoch left a slow site a. The witnesses were restarted one at a time, and site b's gateway then stalled. The epoch moved back, once after only 41 s (2 of 2 runs). It costs an extra takeover.

**Cause:** `SlowSiteDetector.observeSites` keeps `nextMoveMillis` only in memory, and sets it only when it sees the epoch change. `TakeoverDetector.nextStallTakeoverMillis` has the same form.

**Suggested fix:** derive both limits from the committed `epoch_history`, with a field for the kind of move.

**Test:** `TakeoverDefectTest.movesOnceForSlownessAlthoughTheWitnessesRestart` is an expected failure. It passes without the restarts.
