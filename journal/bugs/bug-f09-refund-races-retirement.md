# F9: a refund that raced a retirement was never paid

**Found by.** A model-run tester of a7cef10.

**How it showed.** The refund got 200 as the first node without the acquirer reported. No batch ever listed it.

**Cause.** The witnesses retired the acquirer on usage reports that were older than the refund.

**Fix.** Retirement has two phases in format 3. The witnesses first mark the entry `is_retiring`. A leader that sees the mark admits nothing for the acquirer, waits until its earlier proposals are applied, and lists it in `fenced_acquirers` together with its usage. The entry is retired when every shard's leader has done so, and returns to `IN_USE` if one needs it.

**Test.** `SettingsPolicyTest.keepsAnAcquirerWhoseRefundCommitsAfterItsRemovalFromANode`, `AcquirerUsageTest.fencesARetiringAcquirerOnlyWithTheRefundsThatItAdmitted`. Both fail without the fix.

**On real processes.** The script bisects for the window, and calls a run invalid if it finds none, so it cannot pass once the window is closed. Two runs on an overloaded machine made 13 attempts. The first ended early on a timeout of the status command, after attempts on both sides of the boundary (250 and 288 ms: 200, and the node was refused; 425 ms: 400). The second ended with "no refund fell into the window". No attempt showed the bug, which the unfixed code did at the second and the fourth.

An adapted copy of the script passes if the delays of an accepted and a refused refund come within 60 ms of each other, and every accepted refund is paid once. On 0.2.0 it failed at the second attempt, with the refund never paid.
With the fix it passed: refunds at 63 and 144 ms were accepted and paid, and those at 125, 140, 235 and 250 ms were refused.

**Cost.** Refunds at that acquirer get 503 between the phases. Two new fields in the settings.
