# 1.14: two locations with the same wrong clock are believed

**Found by:** A model-run review, by reading. [Brief steps](../clock-steps.md) were fixed before.

**How it shows:** In the witnesses' simulation, both sites run 8 days ahead, and after 30 s every node follows them.

**Why there is no complete fix:** Lantern has three sources of time, and promises that one wrong location has no effect.

| Case | It cannot be told from | Which requires |
| --- | --- | --- |
| Two locations start with time T + X, and the third with T | The true time is T + X, and the third is wrong | Following the two |
| All three start with T + X | An outage of length X | Following them, or acquirers decline every request as stale |
| Two or three step by X, and stay | They were wrong, and have been corrected | Following them in the end; they are followed after at most 10 minutes |

Expiry could wait for all three locations. Then one wrong or absent location would keep authorizations past 7 days, which trades a
double fault for a single one, and does not help in the second case.

**Test:** `ClockQuorumTest.keepsTheTimeWhenTwoLocationsHaveTheSameWrongClock`, which is expected to fail.

## Check

A model that did not write this proof tried to refute it, by reading. The first two rows hold, so no fix covers a start with two wrong clocks.

The third row is a choice and no proof where two locations step away from a third with which they agreed, as in the test. "They have been corrected" then means that all three were
wrong, which no promise covers either. The witnesses could keep the earlier time while one location still has it. That would pass the test, last only until the nodes restart, and keep a
cluster with three wrong clocks wrong until the last is corrected. It was not tried.
