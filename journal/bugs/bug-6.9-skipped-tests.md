# 6.9: tests that CI skips, or that permitted violations

**Found by** a model-run review of a7cef10.

| Test | Before | Now |
| --- | --- | --- |
| `RollingUpgradeWithRefundsIT` | It passed with the two violations of [2.2](bug-1.13-currency-units-of-0.1.0.md), from any release | It requires none. From 0.1.0, exactly those are an expected failure |
| `RepeatedTakeoverIT` | It checked five of its eight gaps | It checks all. A late one among the last three is the expected failure [5.3](bug-5.3-repeated-takeovers.md) |

Both use `FaultAssertions.expectFailure`, after their other checks. `@ExpectedToFail` would hide a failure of those, and would fail a run that misses the bug by chance.

**On real processes.** The upgrade from 0.1.0 ended as an expected failure, with 19 pending captures shown as approved and 4 failed refunds. `RepeatedTakeoverIT` was not rerun, since it needs
an idle machine for 10 minutes.

**What remains.** These two, `RollingUpgradeIT`, the coverage-guided fuzzers and the audit run only by hand: together they take over an hour. Outside CI, the tests that need
Chromium, HAProxy, promtool or a C compiler are skipped without it. `.ci/run` installs all four.

**Cost.** None.
