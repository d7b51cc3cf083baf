# F54: a deleted endpoint keeps receiving its queued events

**Found.** By a model-run tester, on real processes. A slow receiver got requests for the whole 40 s after the deletion.

**Cause.** A queued event held the endpoint as it was when it was queued. An endpoint that was created again under its
key also has the same id, and got the deleted one's retries.

**Fix.** The copy of the endpoints is refreshed every 200 ms while events are queued. An event that has waited is sent
only if a copy under 2 s old has the same endpoint and URL; otherwise it goes to the durable retries. Those now name the
endpoint's creation time.

**Test.** `WebhookDeliveryTest.deletedEndpointGetsNoQueuedEventEvenIfItIsCreatedAgain`, which failed without the check.

**Rerun.** No request came later than the script's 5 s of grace.

**Cost.** Five reads of the system shard a second from a gateway with queued events. One new optional field in a pending
delivery.
