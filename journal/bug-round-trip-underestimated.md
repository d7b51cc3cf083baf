# A distant acquirer's round trip is underestimated

**Open.** No fix was attempted, and it has no expected-failure test.

**Found by.** A model-run tester of the lower in-doubt cap of [5.13](bug-5.13-held-inquiries.md), on real processes at f04d036b.

**How it showed.** With a round trip of 200 ms and a limit of 1 inquiry a second, three acquirers admitted 392 to 395 payments in doubt, where the formula gives 289. The caps at 60 and 150 ms were right.
In one run with a full backlog and no control, 24 payments that the acquirer had approved were voided after 480 s, 18 of them without an inquiry. Nobody was charged.

**Cause.** By reading, `EchoMonitor` credits the response to an old echo to a newer one, so the estimate falls to about 0. A connection that is opened under a steady load sends no echoes, and may have no estimate.

**Left to try.** Match each response to its own echo, by the PING payload or the ISO trace number, and send echoes periodically.
