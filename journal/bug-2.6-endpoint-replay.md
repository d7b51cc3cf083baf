# 2.6: an edge's replay is visible on webhook endpoints

**Found.** By an earlier model-run review. After a lost attempt, a deletion that succeeded got 404, and a creation had
`Idempotent-Replayed`.

**Cause.** The second attempt could not tell that the first belonged to the same call.

**Fix.** It is answered from the `WebhookEdit` of [F15](bug-f15-stale-endpoint-update.md), which is stored under the
call id.

**Test.** `WebhookEditTest.anEdgesReplayIsInvisibleAndRevivesNoDeletedEndpoint`, which failed without the record.

**Rerun.** The bug has no script.

**Cost.** As F15.
