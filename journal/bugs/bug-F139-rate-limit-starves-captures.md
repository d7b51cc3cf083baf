# F139: a host that rate-limits captures got a quarter of its limit

**Found by** a model-run tester, on real processes.

**Symptom.** A host took 80 captures a second and got 50 sales a second. Lantern captured about 20, and the close stalled.

**Cause.** Each rate-limited result set the window to 1 and held its slot for a second, as in an outage.

**Fix.** For the captures of sales, such a result lowers the rate instead (`SendRate`): by half at most, and not below 90% of what the host answered in a second. [A later fix](bug-F139-throttled-merchant-starves-captures.md) raised that floor.

**Tests.** `CaptureBacklogTest.keepsUpWithinTheRateLimitOfAHost` fails without the fix. The script `acquirers/rate-limit-starves-sale-captures` passes: all 2,000 sales were captured, and the close took 3 s.

**Cost.** Some calls are refused while the sender finds the limit.

**Not covered.** Deferred captures and refunds still treat a rate limit as an outage, because their sender sees only that the attempt was not sent.
