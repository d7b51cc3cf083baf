# F66: a payment's timeline misdescribed a rejection and a deferred refund

**Found by.** A model-run tester of a7cef10, in a browser.

**How it showed.** A rejected payment read "not sent". A deferred refund was approved under two references.

**Cause.** The ledger stored a rejection like an unsent payment. The refund's own row had its own reference, which no acquirer had seen.

**Fix.** The leader stores a decline reason with such a failure, and the timeline shows `rejected_by_the_acquirer`. The refund's decision has the reference of the attempt that was paid. The attempt keeps its row.

**Test.** `TimelineEntriesTest`, `PaymentLifecycleTest.paymentThatTheAcquirerDidNotProcessFailsWithoutAnInquiry`.

**On real processes.** The timeline route showed `rejected_by_the_acquirer`, and both approved rows of a deferred refund under one reference.

**Cost.** Two bytes for each rejected payment. Earlier rejections still read "not sent".
