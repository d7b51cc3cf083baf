# A request body left after the lease had ended

**Found.** By a model-run review, by reading.

**Cause.** The send guard was evaluated when the headers were written. Flow control could hold the body back for any time.

**Fix.** The guard is evaluated again before each held-back part. If it fails, or the call has timed out, the stream is reset. The body is then incomplete, so the call was not processed.

**Test.** `HttpLinkTest.dropsAHeldBackBodyWhoseSendIsNoLongerPermitted` fails without the fix.

**On real processes.** A proxy closed its stream windows during 20 payments, and opened them 4 s after the site was cut off from the witnesses. It received no body.

**Cost.** None measured.
