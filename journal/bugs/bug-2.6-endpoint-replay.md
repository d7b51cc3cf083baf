# 2.6: an edge's replay is visible on webhook endpoints

**Found.** By an earlier model-run review. After a lost attempt, a deletion that succeeded got 404, and a creation had
`Idempotent-Replayed`.

**Cause.** The second attempt could not tell that the first belonged to the same call.

**Fix.** It is answered from the `WebhookEdit` of [F15](bug-f15-stale-endpoint-update.md), which is stored under the
call id.

**Test.** `WebhookEditTest.anEdgesReplayIsInvisibleAndRevivesNoDeletedEndpoint`, which failed without the record.

**Rerun.** A gateway was paused during 20 deletions and 20 creations. The edge replayed 13 requests; all 40 got 200, none with `Idempotent-Replayed`.

**Cost.** As F15.
