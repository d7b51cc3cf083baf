# F16: an endpoint's update ignores its idempotency key

**Found.** By a model-run tester, on real processes. A repeated update was executed again, and other parameters under
the same key were accepted.

**Cause.** Only the creation read the key.

**Fix.** The `WebhookEdit` of [F15](bug-f15-stale-endpoint-update.md) holds the fingerprint and the resulting endpoint.
An empty `disabled=`, which enabled the endpoint, now gets 400.

**Test.** `WebhookEditTest.repeatedUpdateGetsTheFirstResponseAndHasNoEffect` and `emptyFlagEnablesNoEndpoint`, which
failed without the fixes.

**Rerun.** The repetition had the same bytes and no effect, and other parameters got 400.

**Cost.** As F15. A program that used one key for different updates now gets `idempotency_error`.
