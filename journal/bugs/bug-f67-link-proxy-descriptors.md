# F67: a frozen site exhausted the link proxy's descriptors

**Found by.** A model-run tester of a7cef10.

**How it showed.** The proxy reached 20,000 descriptors in about 35 s, and no node could connect.

**Cause.** The relay of an aborted probe waited for the frozen server to close its end, or to accept.

**Fix.** A relay whose client has closed is released 2 s after its last byte was delivered, or while its connection is still pending. Bytes that a cut holds are kept. With 2 s for every relay, a cluster whose nodes were all starved still ran out of descriptors, so the relay of a server that never responded gets 100 ms.

**Test.** `LinkProxyTest.closesTheSocketToAServerThatOutlivesItsClient`, which fails without the fix.

**On real processes.** The script passed with the first version, at 3,476 descriptors. The stall that followed one resumption in the report was not examined again.

**Cost.** None in the product.

## A starved proxy did not recover

**How it showed.** With 47-63% of the machine's CPU time stolen by its host, most cluster tests timed out, many before their first payment. Their proxies were at 20,000 descriptors.

**Cause.** Each node probes each silent peer ten times a second. The link loop started connections in arrival order and without a limit. Once it lagged, every peer was silent, and the loop spent its time on probes that had expired.

**Fix.** `AcceptQueue` starts at most 16 connections for each link loop between two polls. Above 128 waiting connections it starts the newest first, and above 2,048 it closes the oldest. Merchant and acquirer connections do not use it.

**On real processes.** One run each on that machine, with 19 processes. Before: no lease in 80 s, at 18,957 descriptors. After: ready in 49 s, with at most 1,324 in the samples. After a pause of the proxy for 8 s, every peer was reachable within 5 s. The pause was not tried on the earlier build.

**Test.** `AcceptQueueTest`.
