# 5.5, 5.6 and 6.2: overload delays small merchants, and its tests were loosened

**5.5 and 5.6 are open.** Three redesigns [have lost](admission-control.md#over-many-seeds), and no fourth was tried.

**Found by.** Model-run measurements, and a review of the tests' history.

**Cause.** A window infers the queue from the latency, so it takes a varying delay for a queue and shrinks. Requests that were queued during an overload
time out up to 5 s after it. Both are retryable refusals before any intent.

**6.2.** Every limit of `dd5b35a` is a test again. `AdmissionKnownIssuesTest` has those that the product misses, as ten expected failures:

| Scenario | Limit |
| --- | --- |
| Flash sale | 130 ms |
| All merchants at 1.2 x, for small merchants and for intents; at 2 x | 200 ms |
| Small merchants' share of the refusals at 2 x | 2% |
| 2 x with a delay of 240 ms; after it | 500 ms; 200 ms |
| Refusals from 2 s after an overload | 0 |
| 3 x, with seeds 21 to 25 | 200 ms |
| Refusals at 0.5 x with a delay of 100 to 500 ms, with seeds 21 to 30 | 0 |

The looser cases of `AdmissionControllerTest` stay, because they catch a change for the worse. No product code changed.
