# F67: a frozen site exhausted the link proxy's descriptors

**Found by.** A model-run tester of a7cef10.

**How it showed.** The proxy reached 20,000 descriptors in about 35 s, and no node could connect.

**Cause.** The relay of an aborted probe waited for the frozen server to close its end, or to accept.

**Fix.** A relay whose client has closed is released 2 s after its last byte was delivered, or while its connection is still pending. Bytes that a cut holds are kept. With 2 s for every relay, a cluster whose nodes were all starved still ran out of descriptors, so the relay of a server that never responded gets 100 ms.

**Test.** `LinkProxyTest.closesTheSocketToAServerThatOutlivesItsClient`, which fails without the fix.

**On real processes.** The script passed with the first version, at 3,476 descriptors. The stall that followed one resumption in the report was not examined again.

**Cost.** None in the product.
