# A stalled `ledger export` blocked its gateway's shutdown

**Found by.** A model-run tester.

**How it showed.** While the export's reader did not read, the gateway drained after SIGTERM and then hung for minutes.

**Cause.** The JDK's server flushes each connection when it stops, and so waits for the lock of a handler that is blocked in a write. Every admin route of every node shared that.

**Fix.** A node waits 2 s for its admin server to stop, and then continues its shutdown. Interrupting the handlers was rejected, because that closes any file channel that they are using.

**Test.** `AdminServerTest.stopsWhileAClientDoesNotReadItsResponse`, which fails without the fix.

**On real processes.** The tester's script passes: that gateway exits with 0 after 4.5 s, and the other after 0.4 s.

**Cost.** Those 2 s, only with such a client.
