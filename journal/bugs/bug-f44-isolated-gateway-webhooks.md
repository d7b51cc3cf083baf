# F44: one broken link stops half of all webhooks

**Found.** By a model-run tester, on real processes. A gateway that was cut from one store kept its shards, and
delivered nothing.

**Cause.** Shards were assigned among all live gateways, including those that the witnesses had marked as isolated.

**Fix.** An isolated gateway's shards go to the others. No other shard moves, so gateways of both releases agree on
those.

**Test.** `WebhookDeliveryTest.takesOverTheShardsOfAnIsolatedGateway`, which failed without the exclusion.

**Rerun.** All 40 events were delivered while the link was cut.

**Cost.** Each move repeats up to a second of deliveries.
