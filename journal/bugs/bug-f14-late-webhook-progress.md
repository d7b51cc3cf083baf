# F14 and H3: a former gateway's webhook progress loses events

**Found.** By a model-run tester, on real processes. After a frozen site resumed, some retries were never sent. A review
added that a position from before `adopt-survivors` skips new events (H3).

**Cause.** The leader committed any progress. A late one stored a retry with a due time that the successor's scan had
passed, or a position of a lost history.

**Fix.** Before it proposes, the leader raises due times to 2 s ahead. It ignores a poll during a hold, with another
recovery id, or with a position above its event count. Each dispatcher also scans from the start once a minute, which
covers slow commits and the records that 0.2.0 left behind. An epoch check was rejected, because it misses the pause of
one gateway.

**Test.** `WebhookDeliveryTest.retryThatAFormerGatewayStoresLateIsSent` and `positionFromALostHistorySkipsNoEvent`,
which failed with the checks turned off.

**Rerun.** All events of 2,161 payments were acknowledged. For H3, a cluster of 12 shards adopted stale survivors while its gateway kept polling.
Release 0.2.0 then had not delivered 30 of 72 new events after 40 s, and this one delivered all (one run each).

**Cost.** One new optional field in a poll. A late command can cause a repeated delivery, as before.
