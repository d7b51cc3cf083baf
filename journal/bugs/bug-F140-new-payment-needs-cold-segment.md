# F140: A payment that saved a card needed its customer's cold segment

**Found by** a model-run tester, with `segments/new-payment-needs-cold-segment`.

**Symptom.** With cold storage down, a sale with `setup_future_usage` for an old customer failed with `processing_error`.

**Cause.** `RecordDependencies` required the record that any intent's `payment_reference` names. For a customer's change that is the customer's first record, which applying never reads: `CustomerTable` has a copy.

**Fix.** A `CUSTOMER_CHANGE` has no dependencies. That also covers updates, attachments, detachments and deletions. A payment with a stored card that has no customer still reads that card's segment.

**Test.** `RetentionTest.changesACustomerWhoseSegmentIsUnreachable`.

**Rerun.** The script passes: both sales get 200 while cold storage is down.

**Cost.** None. A replica of 0.4.0 still waits for the segment before it applies the change.
