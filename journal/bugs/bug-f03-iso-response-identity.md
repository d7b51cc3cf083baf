# F3: an ISO response decided another payment

**Found by.** A model-run tester of a7cef10.

**How it showed.** A switch forwarded a closed connection's responses on the next one. Stolen cards were approved, and approvals did not settle.

**Cause.** Call ids restarted at 1 on each connection, and the id alone selected the open call.

**Fix.** Each link starts at a random id below 9 x 10^17, which also covers reversals and inquiries, whose responses have no reference that Lantern reads. In both protocols, a response that names another reference than its authorization, capture or refund is a late response for that reference, and the call times out.

**Test.** `IsoLinkTest.sharesNoCallIdWithAnotherLink`, `HttpConnectorTest.decidesNoCallWithTheResponseAboutAnotherReference`. Both fail without the fix.

**On real processes.** The script passes: 1,027 payments, no wrong result.

**Cost.** Field 59 has up to 18 digits, within its declared length. One comparison for each response.
