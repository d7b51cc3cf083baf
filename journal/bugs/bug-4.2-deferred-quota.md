# 4.2: a few merchants fill the deferred queue for all

**Found.** By an earlier model-run review. Five merchants could fill a shard's 16 MiB, and every capture or refund at
that acquirer then got 503.

**Cause.** Each merchant could take three quarters of what was free, which reaches zero after a few merchants.

**Fix.** `FairQuota` adds a reserve of a quarter, of which a merchant may hold 1/128 of what is left.

**Test.** `DeferredQuotaTest.severalMerchantsThatFillTheQuotaLeaveRoomForOrdinaryRefunds`, which failed without the
reserve.

**Rerun.** Ten merchants sent 1,500 large refunds to an acquirer that was down: 348 were deferred, and the rest got 503. All 10
ordinary refunds of another merchant were then deferred.

**Cost.** Up to 4 MiB more for each shard and acquirer.

**Limits.** Hundreds of merchants can still fill the reserve, as they can any bounded queue.
