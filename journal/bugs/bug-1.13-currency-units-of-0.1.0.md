# 1.13 and 2.2: the upgrade from 0.1.0

**Found.** Both were documented limits; see [currency units](../currency-units.md) and [cluster settings](../cluster-settings.md). Nothing was changed or rerun.

| Case | Why it stays |
| --- | --- |
| An amount of MGA, ISK or UGX in ISO units | A program for 0.1.0 and one for 0.2.0 send the same bytes and mean different amounts. No header differs, and a merchant's history does not show whether it has changed its program. Any reading or refusal of that request breaks one of them, and programs for 0.2.0 must keep working. `CurrenciesTest.keepsTheValueOfAnAmountOfMgaInIsoUnits` is expected to fail |
| Balances omit fractions of an ariary | The API's amounts are integers of whole ariary. The ledger keeps the fractions |
| An old gateway shows a pending capture as approved | The released program renders that. A new leader could only withhold its answers, and an old leader not even that. Showing it takes that release's binary, so it has no unit test |
| A refund fails as not sent before the format is raised | The answer is true, and nothing is paid. Replicas of 0.1.0 cannot apply a deferral. `UpgradeFromFormat1Test.paysAnUnsentRefundBeforeTheUpgradeEnds` is expected to fail |

## Check

A model that did not write these reasons tried to refute them, by reading.

| Case | Verdict |
| --- | --- |
| 1.13 | Holds for any *reading* of the amount. It does not rule out a guard: a refusal charges nothing, and need not affect programs for 0.2.0. A merchant that has payments of 0.1.0 in the currency and no converted one could be refused until an operator confirms its units. That needs a new command and a search of the ledger, and was not built. The expected failure contradicts the passing case for MGA in the same class, so it records the conflict and can never pass |
| 2.2 | Holds. The wrong field is release 0.1.0's own, with or without an upgrade, and no later code runs in a pair of an old gateway and an old leader. `RollingUpgradeWithRefundsIT` permits it only from a site with an old gateway |
