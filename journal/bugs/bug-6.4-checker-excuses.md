# The simulator's checker excused strays that the close let settle

A model-run review found that any failed batch call excused a settled stray, an unsettled approval, or a part whose lines changed.

## Cause

The close really depended on all of those calls, and the checker had been fitted to it.

## Fix

Only a failed list now excuses a stray, only a failed upload an approval, and only a failed upload or close a changed part. A new invariant forbids Lantern's own close to settle a stray,
whatever call failed, except on an operator's command, around a gap or before an upgrade has ended.

| Excuse | Now |
| --- | --- |
| Any disruption in the last 35 s, any failed list in them, or any failed call about the stray | None, if the drain margin of 40 s has 20 consecutive seconds without one |
| A fault after an early close, which the first version of that rule counted | None: the time after the settlement counts as free of faults |
| The request carried a time ahead of the host's | None. A schedule that hits the [first seconds of a clock error](bug-1.1-stray-settles-at-a-host.md) now fails |
| An outage of the other acquirer, or duplicated requests | None |
| The operator forced every overdue close, which exempted its strays | Only with `permanent_rejections`, and only strays whose calls always fail are exempt |
| A pending follow-up has any open exception about its payment | Only after a restore. Otherwise the exception must name it |

Some excuse must remain, since a host that is down through its margin settles its strays. A stray needs up to 12 s to become visible before its void. With 10 s in place of 20,
24 of 2,500 seeds failed, and 20 of those also with 15 s. [The cause](../fault-campaigns.md#the-fault-free-window-of-15-s) is the backoff of a refused void.
The excuses for a gap and for the time before an upgrade ends remain.

## Tests

`PlantedBugTest` passes. Settlement seeds 0 to 3,599 and replication seeds 0 to 399 passed with the stricter checker and [the shorter limits](bug-6.5-schedule-limits.md).
Without the excuses for a later fault and a postdated request, settlement seeds 0 to 2,399 passed, and so did 600 with `cluster_faults,outage` and 1,200 with `cluster_faults`. `FaultHistoryTest` covers the first.

## Cost

None.
