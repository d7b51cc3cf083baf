# A postponed adoption can miss the next batch

**Found by** settlement seeds 4008899 and 4014248 of a633293d. An approval had neither settled nor an open exception at the second cutoff after the faults. **Open.**

**Cause.** An adoption waits while its acquirer's batch is closing. If the next close is already due, as after a refused batch, that drain can start before the leader
has resumed the adoption. The approval is in the ledger one batch later, and settles with that batch.

**Fix.** Not attempted. A drain could wait for the adoptions that are due, but nothing may delay a drain at a host.

**Test.** `AdoptionTest.settlesPostponedAdoptionsInABatchThatClosesAtOnce`, expected to fail. It was not shown on real processes.
