# A lost sale was refunded twice after a second restore

**Found by** a model-run tester, on real processes. The archive held an operator's unsent voids of lost sales. In the gap the host settled the sales, and Lantern
refunded them. After the next restore it refunded them again: 6 sales had 12 refunds.

**Cause.** A gap withheld only the refunds that were already pending. A void that turned out too late afterwards became a refund without any check.

**Fix.** Such a refund is `refund_withheld` if its payment precedes the last gap. The operator's `void` then meets the existing check against undecided lost refunds.

**Test.** `LostHistoryTest.withholdsTheRefundOfALateVoidThatWasPendingAtTheNextGap`, which failed without the fix.

**Rerun.** The tester's script had 6 refunds for 6 sales, and its `void` was refused.

**Cost.** Format 3. The late void of a lost capture needs a second `void` after a first restore too, because its authorization precedes the gap.
