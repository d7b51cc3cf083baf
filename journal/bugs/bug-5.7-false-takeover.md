# 5.7: a saturated gateway causes false takeovers

**Found by.** A model-run [measurement](../admission-control.md#a-saturated-gateway-behind-an-edge).

**Cause.** The edges' probes and the witnesses' `GET /ready` are answered by the worker loops. One long iteration exceeds the edges' 250 ms, or the witnesses' 700 ms,
and the site then looked cut off from its merchants.

**Fix.** A gateway's control loop reports when every worker loop has run its timer 100 ms late within the last second. While such a gateway reports on time and has read a request
in the last 2 s, the witnesses disregard both kinds of silence. A gateway that hangs, or is cut off as well, reads no request, so it is still replaced. One that stays saturated keeps
the epoch, and serves what it can.

**Test.** The two cases `TakeoverTest.announcesNoTakeoverWhileASaturatedGateway...`, which also require the takeover once requests stop, and `LoopActivityTest`. The first case was seen to fail without the fix.

**On real processes.** One edge and one gateway loop got 4,200 payments a second, 80% from one merchant. For 30 s the loop shared a core with 14 busy loops. One run each, on a busy machine:

| Build | Changes to `OUTGOING` | Takeovers | Failed payments |
| --- | --- | --- | --- |
| 0.2.0 | 1 | 1 | 44 |
| Disregarding only the edges | 3 | 0 | 0 |
| The witnesses' probes too | 0 | 0 | 0 |

**Cost.** One field in the gateway's report, which an old witness ignores. A site that is cut off from its merchants while it is saturated, or whose worker loops hang, is replaced up to 2 s later. One that
only the edges miss, and that direct merchants keep saturated, is not replaced. A starved gateway no longer escapes to a standby with idle cores: the last run had 437,407 responses of 429, retries included,
and an added p99 of 47 s, where the takeover had no error and 4 s. `lantern switchover` still moves it.
