# A peer could create a link for each loop index that it claimed

**Found by.** A model-run review, from reading.

**Cause.** A node opens a permanent link back to each source loop, and accepted any of 65,536 indexes. An edge's certificate sufficed.

**Fix.** An index above 256, the largest `worker_count`, is rejected. The peer's configured count is not used, because files differ while it is changed.

**Test.** `PeerTransportTest.rejectsSourceLoopIndexThatNoNodeCanHave`, over a real socket, fails without the fix. It was not run against a cluster.

**Cost.** None.
