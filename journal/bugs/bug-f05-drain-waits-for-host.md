# A move of the duty during a host's outage canceled its drain

A model-run tester found this on real processes. The host returned in its margin, received payments, and duplicates among them settled.

## Cause

A new coordinator waited for the acquirer's time and for the batch's status before it checked whether a close was due.

## Fix

The coordinator uses the cluster's clock after 3 s without an answer, and goes on without the status. The shard leaders also refuse a host's operations in
every drain margin, which covers a drain that a missing final report or an unsearched gap delays. Unsent settlement calls are repeated every second, not every 8 s.

## Tests

`drainsAHostThatIsDownWhileItsDutyMoves` and `sendsNoPaymentToAHostInItsMarginWhileTheLastFinalReportIsMissing` in `CutoffDeadlineTest` failed before the fix.

In the script's rerun, 0 of 239 payments went to a host in its margin.

## Cost

If the whole cluster's clock is wrong, a host is also refused for one margin at the wrong time, and an outage of an acquirer can start its close early.
