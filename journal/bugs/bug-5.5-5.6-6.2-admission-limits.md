# 5.5, 5.6 and 6.2: overload delays small merchants, and its tests were loosened

**5.5 and 5.6 are open.** Three redesigns [have lost](../admission-control.md#over-many-seeds), and so have the smaller changes below.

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

## Failed attempts

Each ran against `AdmissionKnownIssuesTest` and the 41 cases of `AdmissionControllerTest`. None was kept.

| Aim | Change | Result | Cases broken |
| --- | --- | --- | --- |
| No refusals under a varying delay | The jitter estimate may reach 400 ms, not 200 | Still refuses | 5 |
| | A window shrinks after five slow intervals, not three | Still refuses | 4 |
| | A window regains half of its loss when the latency halves | Still refuses | 6 |
| No refusals after an overload | After a refusal, requests wait for 1.5 s, not 5 | 838 in place of 24,001. But they only come earlier: in the test at 2 x, 23% more requests were refused, and 9,014 of small merchants in place of 7,096 | 0 |
| Fewer refusals of small merchants | A request does not count toward its own weight | 4,044 in place of 7,096; the limit is about 3,200 | 2 |
| | Rates have a memory of 20 s, not 5 | Meets the limit | 1 |
| | That memory for the queue's weights only | Meets the limit with the test's seed, but with only one of seeds 21 to 26. Their mean is 3,375 in place of 5,138, and after 50 s of overload 1,245 in place of 1,453, lower for four seeds. At the start of a flash sale, other merchants had more refusals with four seeds of six | 0 |

The last is the closest. It would have turned the test green by its seed, and was not run through a takeover.
