# A late drain voided no duplicate

A model-run tester found this on real processes. The cluster restarted a minute before a host's cutoff, sent no reversal, and the listed duplicates settled.

## Cause

The first reconciliation waited for a complete list, which takes 73 s at `e`, or for the cutoff itself. A restart of a store resets that wait.

## Fix

`StraySweep` reads the list and voids its strays on its own timer, from the middle of the margin, unless the close has started a pass over a
complete list. An early pass inside the close was rejected: it would have counted as clean, and let the batch close before late duplicates were listed.
The close's own pass now counts as the last only if it started on a complete list, and a host's close waits for that even after the cutoff.

## Tests

`CutoffDeadlineTest.voidsDuplicatesAfterARestartShortlyBeforeTheCutoff` failed before the fix.

The original script became invalid: when it listed the strays after the restart, none was left. An adapted copy counts them before the stop, and has the
same verdict on double charges. The cluster was ready 54 s before the cutoff, sent 5 reversals for 5 strays, and nothing settled twice.

## Cost

One status read every 2 s in the margin. A close that has not reconciled by its middle, such as a slow upload, gets concurrent passes over the list. That load was not measured at peak.
