# F139: a few rate-limited captures starved all captures of a host

**Found by** a model-run tester, on real processes.

**Symptom.** A host answered 30 captures of one merchant as rate limited. Of another merchant's 2,000 sales, 223 were captured 15 s after the last. Release 0.4.0 captured 682.

**Cause.** In `SendRate` each refusal removed at least 10% of the rate, and each answer added 0.05 calls a second. Refusals that do not depend on the rate therefore drove it to about 8.

**Fix.** The rate never falls below 20 plus twice the calls that the host answers in a second, and doubles in a second without a refusal.
For 30 s after a refusal, a leader queues that merchant's captures behind those of the others.

**Tests.** `CaptureBacklogTest.keepsUpWhileTheHostRateLimitsEveryTenthSale` fails without the fix. `capturesTheSalesOfOtherMerchantsBeforeARateLimitedBacklog` covers the order. The tester's script passes, with all 2,000 captured.

**Cost.** During a backlog, a host with an overall limit gets about twice that limit, and refuses the excess.

**Not covered.** A host that refuses over half of all captures at random, whatever the rate, still lowers the rate to tens of calls a second.
