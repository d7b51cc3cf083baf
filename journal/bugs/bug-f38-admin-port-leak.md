# F38: abandoned requests disabled an admin port

**Found by.** A model-run tester of a7cef10.

**How it showed.** After 512 clients had left in the middle of a request, the port refused everyone.

**Cause.** The JDK's `HttpExchange.close` swallows the failure, and leaves the connection in the set that the limit counts.

**Fix.** The handler closes the response body, whose failure reaches the server, which then frees the slot. A request must arrive within 300 s, which frees the slot of a client that falls silent.

**Test.** `AdminServerTest.releasesSlotsOfAbandonedRequests`, which fails without the fix.

**On real processes.** The script passes.

**Cost.** The largest import needs 4 Mbit/s.
