# A first response had Idempotent-Replayed

**Found.** By a model-run tester, on real processes: 3 of 200 direct cancellations while a store was killed.

**Cause.** A cancellation is final when it commits. Its retransmission to the next leader found it, and only calls through an edge had a tag that identifies the creator.

**Fix.** A direct cancellation or payment method gets a random tag.

**Test.** `RequestDispatcherTest.tagsEachDirectCancellationSoThatItsRetransmissionIsNoReplay` fails without the fix.

**On real processes.** In the tester's script, 0 of 200 had the header.

**Cost.** Six bytes in each such record.
