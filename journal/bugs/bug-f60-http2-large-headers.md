# F60: large HTTP/2 headers break the connection

**Found.** By a model-run tester, on real processes. One request with 21,000 bytes of headers lost the responses of the
payments beside it.

**Cause.** Netty ends the connection for a header block a quarter above its limit, which was the API's 16 KiB.

**Fix.** Netty's limit is 256 KiB, and the connection answers 431 above 16 KiB itself. An unfinished block counts
against the buffer budget.

**Test.** `Http2LimitsTest.refusesOnlyTheRequestWithOversizedHeaders`, which failed on the old code.

**Rerun.** 431, and 200 for the five payments.

**Cost.** The announced header limit is now 256 KiB.

**Limits.** A block above 320 KiB still ends the connection. HPACK cannot skip a block, so some such limit must exist.
