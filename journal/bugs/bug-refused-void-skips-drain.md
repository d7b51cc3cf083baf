# A long-refused void was not repeated before a host's cutoff

**Found by** settlement seed 4008415 of a633293d: a void had no attempt in the whole drain margin, and its sale settled.

**Cause.** After half an hour, `VoidSender` repeated a refused void every 15 minutes. A host that accepted voids again in the last of those periods settled the sale,
although Lantern could have voided it.

**Fix.** At a host, the delay ends when the next drain margin starts, and is 16 s within it. Holds keep the long delay, since they do not settle.

**Test.** `HostCloseTest.repeatsALongRefusedVoidInTheDrainMargin` settled 85 duplicates without the fix, and none with it. The seed passed too.

**Rerun.** On real processes, host `e` refused reversals for 33 minutes and accepted them from 70 s before its cutoff. With a633293d, 12 of 12 duplicated payments
settled twice, and with the fix none of 20. One run each.

**Cost.** One reversal every 16 s for each such void during the margin, behind the voids that have not failed.
