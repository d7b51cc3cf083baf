# Two figures for operators were wrong

Model-run reviews found both by reading.

| Symptom | Cause | Fix |
| --- | --- | --- |
| The exception of a partial approval showed the requested amount | The result command had only the transaction id | It has the listed amount too (format 3), and the ISO codec passes on field 4 |
| `settlement status --json` estimated a time for an unreachable acquirer (2.8) | It divided the backlog by the inquiry limit | It is null while a shard's latest inquiry could not be sent |

**Tests.** `OperatorFiguresTest`. Its test of the amount was seen to fail without the listed amount. Neither was run on real processes.

**Cost.** A script that reads `resolution_estimate_ms` must accept null.
