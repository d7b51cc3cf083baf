# After a recovery, a refund at a retired acquirer got 503 without end

**Found by** a model-run tester, on real processes.

**How it showed.** After a restore or `rebuild-witnesses`, such a refund got a retryable 503 in place of 400 `charge_not_refundable`.

**Cause.** Only the witnesses record that an acquirer is retired. Rebuilt ones list only the acquirers that the nodes have or the ledger needs.

**Fix.** After the hold, a leader also treats an acquirer as retired if the witnesses' list and its own configuration both lack it, and its shard has no unfinished work there.
Nothing is stored, so adding the acquirer again ends the refusal.

**Test.** `RetiredAcquirerTest` fails without the fix.

**Cost.** None measured. No gap is searched at an acquirer that no node has. If the gap covers both a refund and the whole retirement of its acquirer, the retry of that refund
gets the 400 although it was paid. Restore with the configuration of the archive's time to search it.
`RetiredAcquirerTest.rejectsNoRetryOfALostRefundWhoseAcquirerWasRetiredInTheGap` shows that, and is expected to fail. No fix was attempted.

**On real processes.** In the tester's script the refund got the 400 after `rebuild-witnesses` and after a restore, and refunds at the other acquirer succeeded.
