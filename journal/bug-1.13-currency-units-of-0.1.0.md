# 1.13 and 2.2: the upgrade from 0.1.0

**Found.** Both were documented limits; see [currency units](currency-units.md) and [cluster settings](cluster-settings.md). Nothing was changed or rerun.

| Case | Why it stays |
| --- | --- |
| An amount of MGA, ISK or UGX in ISO units | A program for 0.1.0 and one for 0.2.0 send the same bytes and mean different amounts. No header differs, and a merchant's history does not show whether it has changed its program. Any reading or refusal of that request breaks one of them, and programs for 0.2.0 must keep working. `CurrenciesTest.keepsTheValueOfAnAmountOfMgaInIsoUnits` is expected to fail |
| Balances omit fractions of an ariary | The API's amounts are integers of whole ariary. The ledger keeps the fractions |
| An old gateway shows a pending capture as approved | The released program renders that. A new leader could only withhold its answers, and an old leader not even that. Showing it takes that release's binary, so it has no unit test |
| A refund fails as not sent before the format is raised | The answer is true, and nothing is paid. Replicas of 0.1.0 cannot apply a deferral |
