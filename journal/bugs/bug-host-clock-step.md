# A step of a host's own clock defeated its age limit

**Found by.** A model-run tester, on real processes with a proxy that moved the clock of `d` back by 120 s.

**How it showed.** The network held five sales until they had failed and their batch had closed, and all five settled. The first request with the host's time
left 164 s after the step.

**Cause.** `HostClockRelay`, the fix of [1.1 (e)](bug-1.1-stray-settles-at-a-host.md), took a reading only when `AcquirerClock` was already behind. That clock is read once a minute,
and hides a step for up to 10 minutes. The relay also used the timer of `StraySweep`, which pauses during a pass while the leaders' readings expire.

**Fix.** The relay has its own timer, and reads each host that has an age limit every 2 s.

**Test.** `HostClockStepTest` fails without the fix. In the rerun of the tester's script, 0 of 4 failed sales settled.

**Cost.** One read-only batch call to each such host every 2 s, also while the clocks agree.
