# An invalid request under a used key got no idempotency error

**Found.** It was an open lead of the model-run testing. The manual promises `idempotency_error` for any change, and that another 400 has not used its key.

**Cause.** A payment's failed validation looked the key up only to replay it. Captures, cancellations and refunds did not look it up.

**Fix.** All of them look it up, and report a different fingerprint first. A body that does not parse has no fingerprint, and keeps its error. The creation of a webhook endpoint was not changed.

**Test.** All seven cases of `ReusedKeyTest` fail without the fix. `RequestDispatcherTest.refusesAnEmptyAmountInPlaceOfMovingTheWholeAmount` now runs
10 ms of simulated time for the lookup; its assertions are unchanged.

**On real processes.** Two payments, a refund and a capture, all invalid, got `idempotency_error`.

**Cost.** An invalid capture, cancellation or refund with a key takes a confirmed read, and gets 503 while that shard is down or held.

**Left.** A model-run tester of the fix found that the other error still comes first for a body that does not parse, for `/confirm`, and when the payment's shard rejects
a request whose key is in another shard. No money moves. It was found too late to change every rejection safely. `unparsableRequestGetsAnIdempotencyErrorIfItsKeyIsUsed` is expected to fail.
