# The close failed sales that a host had settled

A model-run tester found this on real processes. After an outage across a host's cutoff, the sales in doubt got 402, and were then refunded as stray charges.

## Cause

`isCutoffNear` stayed true after the cutoff, so the close voided every open operation as soon as the host answered.

## Fix

The close voids open operations only while the acquirer answers, and at a host only if the voids can end before its cutoff. Otherwise the resolver decides them.
The same rule covers a host that returns seconds before its cutoff with more sales in doubt than it can void by then.
A model-run tester read that the estimate lacked the minimum reversal age and the inquiry before a void by id. It now counts both (`CutoffScheduleTest`).

## Tests

`approvesSalesThatAHostSettledDuringAnOutage` and `failsNoSaleWhoseVoidCannotPrecedeTheCutoffOfAHost` in `CutoffDeadlineTest` failed before the fix.

In the script's rerun, 0 of 25 sales in doubt were failed and settled.

## Cost

Such a close waits for the resolver, for up to 8 minutes, and the host drains meanwhile. A duplicate of a sale that is still undecided at the cutoff settles, and is refunded.
