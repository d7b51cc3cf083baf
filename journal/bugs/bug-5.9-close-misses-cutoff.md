# A close can miss its cutoff

Model-run audits saw a host's batch still draining after its cutoff when lease lapses kept restarting the close, and 52,000 duplicates that needed over 390 s of voids.

## Cause

Each restart delayed the only reconciliation. And copies that only the list shows are first voided in the drain margin, at the acquirer's reversal limit.

## Fix

[The sweep](bug-f04-late-drain.md) voids the strays whether or not the close gets that far.

`DuplicateScan` reads the recent end of the list every 5 minutes, and asks the shards only about references that occur twice. So the reversal limit has the whole day for them.

A host still settles what exceeds its reversal limit in the time that is left, since each copy needs a void of its own. The scan adds up to 5 minutes to that, and leaves to the close a copy that is over 50,000 lines from its original,
or whose original was declined.

## Tests

`CutoffDeadlineTest.voidsDuplicatesWhileTheDutyKeepsMoving` fails without the sweep. `voidsMoreDuplicatesThanTheReversalLimitAllowsInOneMargin` was expected to fail, and passes.
`HostCloseTest.settlesNoDuplicateAtAHostThatTakesOneVoidASecond` is expected to fail.

On real processes, seven switchovers in `e`'s drain margin of 90 s let 0 of 26 copies settle, 13 of which were voided in the margin. At `f`, 14 hidden copies were live after 4 minutes and none after 5, without a close.
The run with 52,000 duplicates was not repeated.

## Cost

That of the sweep. The scan reads each listed line twice, in pages 100 ms apart, on the gateway loop that has the duty. It was not measured at the peak rate.
