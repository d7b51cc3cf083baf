# One merchant's webhook retries delay every new event

**Found.** By a model-run review, and then reproduced in a test. While a backlog of due retries lasted, no new event of
the shard was sent.

**Cause.** Retries and new events shared the limit on the size of a progress command, and each round took the retries
first.

**Fix.** Retries no longer count against the part of new events.

**Test.** `WebhookDeliveryTest.backlogOfDueRetriesDelaysNoNewEvent`, which failed on the old code.

**Rerun.** The lead has no script.

**Cost.** A progress command can hold 4,096 more events.
