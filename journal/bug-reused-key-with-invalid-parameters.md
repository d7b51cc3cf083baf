# An invalid request under a used key got no idempotency error

**Found.** It was an open lead of the model-run testing. The manual promises `idempotency_error` for any change, and that another 400 has not used its key.

**Cause.** A payment's failed validation looked the key up only to replay it. Captures, cancellations and refunds did not look it up.

**Fix.** All of them look it up, and report a different fingerprint first. A body that does not parse has no fingerprint, and keeps its error. The creation of a webhook endpoint was not changed.

**Test.** All seven cases of `ReusedKeyTest` fail without the fix. `RequestDispatcherTest.refusesAnEmptyAmountInPlaceOfMovingTheWholeAmount` now runs
10 ms of simulated time for the lookup; its assertions are unchanged.

**On real processes.** Two payments, a refund and a capture, all invalid, got `idempotency_error`.

**Cost.** An invalid capture, cancellation or refund with a key takes a confirmed read, and gets 503 while that shard is down or held.

## The other errors

**Found.** A model-run tester of the fix saw the other error first for a body that does not parse, for `/confirm`, and when the payment's shard rejected a request whose key is in another shard.

**Fix.** All three now read the key's shard before they answer. During a recovery hold, an unknown key leaves the error as it was.

**Test.** Seven further cases of `ReusedKeyTest` fail without the fix.

**On real processes.** Of 12 used keys for each of the three, 0, 0 and 4 got `idempotency_error` before the fix, and all after it. Unused keys kept their errors.

**Cost.** Each such error takes one more confirmed read, and becomes a 503 while the key's shard is down.

## Open: the gateway's own 400 fences nothing

A valid refund waited in a paused gateway, while an invalid one with its key got 400 from another gateway. The first was then paid, in 3 of 3 runs on real processes.
It takes two different requests under one key, or, by reading, a card that expires between two attempts.

No fix was attempted. It needs the fence of a rejected key for every kind of operation, in the key's shard, and so a journal entry for each invalid request.
`requestThatArrivedBeforeAnInvalidOneWithItsKeyTakesNoEffect` is expected to fail.
