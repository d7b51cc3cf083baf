# F45: a webhook's 200 with a slow body or large headers counts as a failure

**Found.** By a model-run tester, on real processes. Such endpoints got 8 and about 55 of 60 events in 90 s.

**Cause.** The result was taken at the end of the body, and the timeout and the decoder's header limit discarded the
status.

**Fix.** The status decides as soon as the response ends, fails or has taken another second. Completing at the status
line was rejected, because the connections that still read a body would then be outside every limit.

**Test.** `WebhookClientTest.statusDecidesDespiteLargeHeadersOrABodyThatNeverEnds`, which failed on the old code.

**Rerun.** Both endpoints got 60 events in 60 requests.

**Cost.** A response that takes over a second after its status has its connection closed.
