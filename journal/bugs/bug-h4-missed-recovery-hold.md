# H4: a gateway that missed a recovery hold keeps lost endpoints

**Found.** By a model-run review, and then reproduced in a test. Such a gateway sent events to an endpoint that no
longer existed, and none to the new one.

**Cause.** It discarded its copy of the endpoints only on seeing the hold, and the recovered system shard uses the same
change numbers again.

**Fix.** It also discards the copy, and restarts its dispatchers, when the view's recovery id changes.

**Test.** `WebhookDeliveryTest.gatewayThatMissedTheRecoveryHoldForgetsTheLostEndpoints`, which failed while the recovery
id did not change.

**Rerun.** A gateway was paused from before a restore until after its hold, and was then the site's only one. It sent all 20 new events to the new endpoint, and none to the lost one.

**Cost.** None measured.
