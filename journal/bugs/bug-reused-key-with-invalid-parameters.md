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

## A39: the gateway's own 400 fenced nothing

**Found.** By a model-run tester. A valid refund waited in a paused gateway, while an invalid one with its key got 400 from another gateway. The first was then paid.
It takes two different requests under one key, or a card that expires between two attempts.

**Cause.** The error followed only a read of the key. The shard's `amount_too_large`, `charge_already_refunded` and `resource_missing` had the same fault, since
the [first fence](bug-f02-refused-refund-paid.md) covered only the same request in the same shard.

**Fix.** That read now fences an unused key. The key's shard waits for any intent that it has proposed, notes the time and commits a mark. Every kind of operation,
and the claim of a follow-up, then has to pass `CHECK_ARRIVAL`. If the key has only a claim, the payment's shard is marked too.
The marks are a ring buffer of 1,048,576 for each shard, written at up to 1,000 a second. A repeated invalid request writes nothing. The fence can only refuse, and so charges nothing.

| Rejected | Why |
| --- | --- |
| A permanent mark | Invalid requests would grow the state without a bound |
| Marks by bucket, in place of keys | One merchant's invalid requests would give 503 to other merchants' payments |
| Marks in memory only | A new leader would have to refuse every request that a takeover held |

**Test.** 14 of the 16 cases of `InvalidKeyTest` fail if the leader does not fence, and 14 of `ReusedKeyTest` if the gateway does not ask for it. They replace the expected failure,
whose stub of a shard could not fence, and which required the refusal before the submission.

**On real processes.** 60 valid payments, refunds, captures and cancellations waited in a paused gateway while their keys got 400 from another. One run of each build, on a busy machine:

| | Before | After |
| --- | --- | --- |
| The delayed requests | 60 took effect | 60 got 503, and succeeded when they were sent again |
| A corrected payment right after its 400, through an edge and directly | 200 of 200 approved | 200 of 200 approved |
| 400s in 8 s for 200 concurrent clients with new keys | 14,110 | 8,317 |
| Another merchant's payments meanwhile | 63, all approved | 64, all approved |

**Cost.** Format 3, so the bug remains until an upgrade ends. An invalid request with a new key takes a commit, and gets 503 at the journal's quota or beyond the shard's rate, which all merchants share.
The marks take up to 36 MB a shard before the storage engine's overhead. Every new operation reads one more entry, whose cost was not measured. A corrected request takes a further round trip, and can get a 503 first.

**Limits.** A request escapes if it is delayed for over 8 minutes and for 524,288 further invalid keys of its shard. A 401, malformed HTTP and an unknown path fence nothing.
