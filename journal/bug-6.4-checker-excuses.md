# The simulator's checker excused strays that the close let settle

A model-run review found that any failed batch call excused a settled stray, an unsettled approval, or a part whose lines changed.

## Cause

The close really depended on all of those calls, and the checker had been fitted to it.

## Fix

Only a failed list now excuses a stray, only a failed upload an approval, and only a failed upload or close a changed part. A new invariant forbids Lantern's own close to settle a stray,
whatever call failed, except on an operator's command, around a gap, before an upgrade has ended or with a wrong clock.

These excuses remain: a failed call about the stray itself, a disruption in the 35 s before a host's cutoff, and the time before an upgrade ends.

## Tests

`PlantedBugTest` passes; its skipped reconciliation may now be reported by either invariant.

Settlement seeds 1 to 400 passed with the stricter checker.

## Cost

None.
