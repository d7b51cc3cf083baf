# F121: at the target rate, sales at hosts silently became single messages

**Found by** a model-run review of the limits.

**Symptom.** At 36,000 payments/s a host gets about 5,000 sales a second, and captures were limited to 2,000. Once 120,000 were queued, sales went as single messages, whose duplicates can settle.

**Cause.** The constant rate, and the fallback in `CaptureService.capturesSeparately`.

**Fix.** The fallback is gone. While the queue is full, the leader refuses the host's sales, so the gateway routes them elsewhere or answers 503.
Captures go at up to 12,000 a second, and [follow a host's rate limit](bug-F139-rate-limit-starves-captures.md).

**Failed attempt.** The higher rate alone left 23,048 of 24,000 captures queued after 6 simulated seconds, because the window only doubled in each round trip. It now grows eightfold.

**Tests.** `CaptureBacklogTest` fails without the fix. Two runs on real processes, on a busy shared machine, with nearly all sales routed to one host:

| Run | Result |
| --- | --- |
| 5,000 sales/s offered for 40 s, of which the generator got 192,149 through | The queue stayed under 5,800, and emptied after the load. No single message |
| 4,000 sales/s for 55 s, with every capture rejected | The queue stopped at 124,083. Later sales went to the other acquirers. No single message, and no failed checkout |

No run had 36,000 payments/s.

**Cost.** A cluster with only one host answers sales with 503 while its queue is full. One gateway loop sends a host's captures, so a host takes at most about 11,000 sales a second. After an outage, that loop sends the backlog at up to six times the earlier rate.
