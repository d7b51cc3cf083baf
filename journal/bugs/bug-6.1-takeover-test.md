# 6.1: `TakeoverIT` failed now and then

**Found by.** CI, before a7cef10 and again at 432ae673, where `StandbyLossIT` also had 1,886 ms added against its limit of 1,645.

**How it showed.** The standby took over, but payments still had over 500 ms added in the last second that the test judges.

**Cause.** The suite ran three clusters at once, on a machine that they nearly saturate. At 200 payments/s a cluster of 19 JVMs uses 5.6 to 6.8 cores, and its start takes 135 to 175 s
of CPU time. The run queue of 32 cores reached 166. A host that supplied less CPU time than usual then slowed the cluster whose latency was being judged.

| `takesOverFromAFailedSite` at 432ae673, on 16 cores | Result |
| --- | --- |
| Three clusters at once | The first six cases failed. The three whose output was read had the symptom of CI |
| One cluster | The first four cases passed, with gaps of 1.6 to 2.0 s |

The two runs were simultaneous, on different cores, and were stopped after four minutes. The fixes since a7cef10 are not the cause: under that load its cluster used 5.7 to 6.4 cores.

**Fix.** `TakeoverIT`, `StandbyLossIT` and `NodeFailureIT`, the classes with a latency limit, run alone. No limit, wait, load or seed changed.

A model-run tester who did not write the change read it, and found the tests as strict as before.

**What remains.** The tests still need CPU time. At 274a13ec, on 12 cores that it partly shared with another loaded cluster and with up to 19% stolen, `cut-database a` failed, and five other cases passed.

**Cost.** The suite takes about 10 minutes longer. The other cluster tests still share the machine.
