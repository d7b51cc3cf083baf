# The settlement schedule's time limits had been raised

A model-run review found that a refund had 41 minutes for an outcome or an exception, other keys 15, and a close on command 15 with permanent rejections.

**Cause.** Only a refund's fifth void raised `refund_unresolved`, and each can follow 8 minutes of inquiries.

**Fix.** A void that is confirmed over 4 minutes after its attempt raises it too (format 3). Every key now has 10 minutes, and every close on command 5. Raising it at the decision to void, or for any refund older than a minute,
was tried first. That doubled `void_refused`, and broke four tests.

**Tests.** `StuckOperationTest.reportsARefundWithinTenMinutesIfItsInquiriesFail`, and settlement seeds 0 to 3,599.

**Not changed.** Large clusters keep their allowances in replication schedules. The search of 64 shards takes 8,192 inquiries, or 410 s at the model's rate, which no fix brings within 5 minutes. No promise limits the time of a replica's move.

**Cost.** An operator sees such an exception sooner. It still closes by itself.
