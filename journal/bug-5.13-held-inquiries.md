# 5.13: held inquiries exceeded a distant acquirer's limit

**Found.** It was a documented limit; see [the resolution policy](resolution-policy.md).

**Cause.** A cut network holds the calls of up to two round trips and 25 ms, and the unused 6% covered that only up to 10 ms.

**Fix.** The sender lengthens its interval by twice the measured round trip beyond 10 ms.

**Test.** `EchoMonitorTest.leavesRoomInTheLimitForTheCallsThatACutHolds` fails at 30, 100 and 200 ms without the fix.

**On real processes.** An acquirer 60 ms away, with a limit of 25, got at most 21 inquiries in a second through eight cuts of 0.5 s.
That run shows little: between the cuts the sender reached only 12 a second, and there was no takeover.

**Cost.** By the formula, inquiries and voids go at 86% of the limit for 60 ms, and 69% for 200 ms. The caps on payments in doubt still assume
94%, so a full backlog at a distant acquirer can reach the 8-minute void before its last inquiries.

**Left.** A sender measures only its own round trip. The calls of a cut site that is farther away can still exceed the limit. That has no test.
