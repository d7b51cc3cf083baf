# A connection that answered only echoes was kept for ever

**Found.** It was an open lead of the model-run testing. The loop kept its duty, so no inquiry, void or close got an answer.

**Cause.** Any inbound byte counted as health.

**Fix.** `StallDetector` counts successive rounds of timeouts without a response. After three, the pool opens a replacement, and keeps the old connection 60 s for late responses.
Reachability is unchanged, so an acquirer that answers nobody causes no takeover.

**Test.** `HttpConnectorTest.replacesAConnectionThatAnswersOnlyPings` fails without the fix.

**On real processes.** A proxy ignored all requests on its open connections. The 12 payments on them were voided, and the last was decided 16 s after the first was sent.

**Cost.** While an acquirer answers no call, each loop that calls it opens a connection about every 9 s.

**Left.** The duty does not move if the acquirer treats the new connections of that gateway in the same way, or permits no second one.
