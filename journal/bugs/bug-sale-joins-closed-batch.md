# After a restore, a sale joined a batch that was already closed

**Found by** a model-run tester, as settlement seed 6000662 of release 0.3.0. The lost history had closed batch 1, the acquirer rejected batch status calls, and the operator released the hold.
A new sale joined batch 1, and stayed unsettled with `missing_from_report` until an operator resubmitted it.

**Cause.** Only the hold kept operations out of a batch whose state was unknown.

| Option | Judgement |
| --- | --- |
| Admit nothing until the gap is searched | The search waits out the visibility lag and, without a list, takes minutes. An early release of the hold would gain nothing. |
| The coordinator tells each leader, in memory | A new leader forgets it, so it needs a repeated message. |
| **The coordinator commits an empty searched range when the acquirer says that the oldest batch is open** | It needs no new command or field, and survives a change of leader. |

**Fix.** A shard accepts no operation for an acquirer whose search of the last gap has no entry. Payments go to other acquirers, and captures and refunds are deferred.

**Test.** `UnknownBatchStateTest` fails without the fix at a host and at both kinds of terminal-capture acquirer. The seed passes on release 0.3.0 with the fix applied.

**Cost.** Format 4, because an older coordinator commits no such range. An acquirer that answers no batch status call, or withholds a recovered batch's report, gets no payment until it does or an operator ends `status_missing` or `report_missing`.
