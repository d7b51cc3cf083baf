# F36 and H8: large responses fill the connection that payments share

**Found.** By a model-run tester, on real processes. 1,000 open lists of large payments made the stores drop messages,
and other merchants' payments were voided. A review added the reads of webhook endpoints (H8). Replays and large
requests do the same.

**Cause.** Admission counted only a request's own bytes, and a connection drops whatever exceeds 16 MiB.

**Fix.** A merchant's request carries a limit for its response. The store answers a larger one with its size, and the
gateway asks again when those bytes fit into a `TransferQueue` for that store loop. Large requests wait in the same
queue. The response to a new intent is exempt, since asking again would turn it into a replay. Reserving each read's
largest possible response was rejected, because it would leave room for a few small reads only. The first version let a
page keep its parts while one shard was slow, 120 MB in a test; `PageQueue` now bounds the pages.

**Test.** `MerchantBudgetTest`: the four tests `...DoNotFillTheConnection` and
`pagesThatWaitForASlowShardHoldBoundedMemory`, each seen to fail without its limit.

**Rerun.** The stores dropped no message, and 487 of 487 other payments got 200. With 10,000 open lists they dropped
none, and 401 of 401 got 200. The slowest took 5.1 s and 3.4 s, on a machine with a load average of 40 to 100. With
`PageQueue`, 458 of 458 got 200, and 2,663 lists were served in place of 737. For H8, one merchant read 16 large
endpoints 200 times a second: 6 of 1,600 reads were served, 240 of 240 other payments got 200, and the epoch stayed.

**Cost.** A response above 4 KiB takes a second request, and a second replication round if it is a confirmed read. Two
new optional fields in the RPC envelope; a store of 0.2.0 ignores the limit.

A tester measured 77 to 85% 503s for one merchant that read its 75 KB payments 400 times a second. By reading, each
retrieval counts four times against the store's budget of [F35](bug-f35-refund-lists.md). That was not changed.

**Limits.** The responses that a gateway forwards to the other site during a switchover have no such budget.
