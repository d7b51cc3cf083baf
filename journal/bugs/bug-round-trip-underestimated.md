# A distant acquirer's round trip was underestimated

**Found by.** A model-run tester of the lower in-doubt cap of [5.13](bug-5.13-held-inquiries.md), on real processes at f04d036b.

**How it showed.** With a round trip of 200 ms and a limit of 1 inquiry a second, three acquirers admitted 392 to 395 payments in doubt, where the formula gives 289. The caps at 60 and 150 ms were right.
In one run with a full backlog and no control, 24 payments that the acquirer had approved were voided after 480 s, 18 of them without an inquiry. Nobody was charged.

**Cause.** `EchoMonitor` credited the response to an old echo to a newer one, so the estimate fell to about 0. A connection under a steady load sent no echoes, and each new connection started at 0.

**Fix.** An echo has an id, in the PING payload or in ISO field 59, and one echo is timed at a time. Every connection sends one at least every 0.2 s.
A new connection starts with its pool's estimate, which the shortest of its first three samples replaces. The response of a host that returns no id is credited as before.

**Test.** The three cases of `RoundTripTest` fail without the fix. `EchoMonitorTest.creditsNoResponseToALaterEcho` covers other round trips.

**On real processes.** In the tester's script, the acquirers at 200 ms admitted 290 each. The correct interval then exposed [a second bug](bug-buffered-calls-time-out.md).
With both fixes, a full backlog of 289 drained at 0.7 payments a second through a takeover. That run was ended after 200 s, before the 8-minute void.

**Cost.** Five echoes a second on a busy connection. The estimate now includes a lasting delay of a busy loop or host, which lowers the cap and the inquiry rate by the same formula.
