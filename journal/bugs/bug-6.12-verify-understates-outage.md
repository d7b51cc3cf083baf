# 6.12: `lantern verify` understated an outage

**Found by.** A model-run review of a7cef10.

**How it showed.** It called 23 s without an approval an outage of at most 5 s.

**Cause.** It counted neither 429 nor requests that an edge held, and measured from the latest repair.

**Fix.** 429 counts, and so does a payment that waited over 3 s for anything but its acquirer. The reported length includes the time before a repair. The 30 s limit still restarts at the repair of one of several simultaneous faults, since no site may have been able to serve before it.

**Test.** `VerifierTest.countsStatus429AsARefusal` and `countsAHeldRequestAsARefusal`. Both fail without the fix.

**On real processes.** The run of 5.1 was not repeated.

**Cost.** A held payment that then goes in doubt has no acquirer time, and is not counted.
