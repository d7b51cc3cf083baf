# F37: waiting requests exhaust an edge's heap

**Found.** By a model-run tester, on real processes. Repeating a deferred capture of a large payment with `Prefer:
wait=60` ended the edge.

**Cause.** The edge kept each 202 for up to 70 s, and counted only the request.

**Fix.** `CallBudget` counts the part of a held response above 2 KiB. A connection may hold as much as it leaves free,
and a 202 that does not fit is passed on at once.

**Test.** `EdgeDispatcherTest.passesOnTheLargePendingResponsesThatExceedAConnectionsShare`, which failed without the
check.

**Rerun.** With a 384 MiB heap all 4,620 requests got 202, and the edge kept running. With 2 GiB, 46,108 requests at 2,000
a second got 8,479 times 202 and otherwise 503. No node stopped, and 20 of 20 payments of another merchant then succeeded.

**Cost.** Beyond its share, a connection gets a large 202 before the wait that it asked for.
