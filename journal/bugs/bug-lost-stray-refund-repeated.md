# `void` refunded a lost charge that the lost history had refunded

**Found by** a model, by reading, and shown in the simulator.

**Cause.** If Lantern refunds a stray charge in the gap, both lines are unrecorded and no merchant holds either. The manual said to void such items, which refunds a settled charge.

**Fix.** The leader refuses that while an unrecorded refund of the same shard, acquirer, amount and currency is undecided, and says what to do.

**Test.** `AdoptionTest.refundsNoChargeThatALostRefundMayHaveReturned` fails without it. It was not run on real processes.

**Cost.** The operator may have to repeat the command after deciding the refund.
