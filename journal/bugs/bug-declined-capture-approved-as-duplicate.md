# A declined capture was approved because its repetition was a duplicate

**Found.** By a model-run tester, on real processes. An acquirer declined 27 captures, and its link went down for 15 s before the responses arrived.
It answered "duplicate" to each resubmission, as the requirements permit. All 27 got 200, and the merchant was credited for nothing.

**Cause.** `Resolver` took "duplicate" as an approval. That holds only for an acquirer that forgets the references that it declined, as the simulators do.

**Fix.** "Duplicate" leads to an inquiry. If that decides nothing, the second one defers the capture, in doubt and with `capture_unresolved`.

**Test.** The two `DUPLICATE` cases of `DeferredOperationTest.declinesACaptureWhoseDeclineWasLostAndWhoseRepetitionIsRefused` fail without the fix.

**On real processes.** In the tester's script, none of 28 declined captures succeeded.

**Cost.** A capture whose approval was lost stays pending for as long as its acquirer refuses inquiries, unless a report or an operator decides it.

**A changed test.** `ResolutionTest.resubmitsCapturesWhileInquiriesAreRefused` required approvals from "duplicate" alone in its `DROP_RESPONSES` case, and failed after the fix.
That case is unchanged, and expected to fail, as `approvesUnansweredCapturesWhileInquiriesAreRefused`. `approvesUnansweredCapturesOnceWhenInquiriesReturn` checks that those
captures raise exceptions, and then are approved and settle once. An acquirer's list could decide them sooner, which was not attempted.
