# The sandbox hid the duplicates that `c` approves

A model-run review found that `duplicate-requests` delivers `c`'s copy only after the original has completed, when `c` deduplicates it. That hides [1.9](bug-1.9-duplicate-not-voided.md).

**Fix.** The mode `duplicate-requests-at-once` delivers both at once, and `c` approves both. `duplicate-requests` is unchanged, because scenarios that use it would fail for as long as 1.9 is open.

**Test.** `SimulatorOperationTest.approvesACopyThatArrivesBeforeItsOriginalCompletes`. The mode was not run under a whole cluster.
