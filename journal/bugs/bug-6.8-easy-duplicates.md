# 6.8: the sandbox hid the duplicates that `c` approves

A model-run review found that `duplicate-requests` delivered `c`'s copy only after the original had completed, when `c` deduplicates it. That hid [1.9](bug-1.9-duplicate-not-voided.md).

**Fix.** That mode now delivers both at once, and `c` approves both. The earlier order is `duplicate-requests-late`. No checker has an excuse for these copies.

**Test.** `SimulatorOperationTest.approvesACopyThatArrivesBeforeItsOriginalCompletes` fails with the earlier order.

**On real processes.** After 12 s of that mode at `c` and 30 payments/s, and a close, `lantern verify` reported 65 open copies, and no other violation. With the [inquiry sweep](bug-1.9-duplicate-not-voided.md#the-sweep), and 100 s before the close, all 68 copies were voided and every check passed.

**Cost.** A soak or an audit that duplicates requests to `c` fails while a copy stays open. The soak in `bin/test` draws no such fault.
