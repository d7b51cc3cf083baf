# F33: `adopt-survivors` never ended on a tail that no store reached

**Found by:** A model-run tester.

**How it showed:** The command succeeded, and the shards stalled in one term after another with no stated cause.

**Cause:** Each candidate chose the log replicas' log, whose start lay beyond its own end.

**Fix:** The command is refused unless one site can reach the newest log of every shard. The refusal, and `lantern
status` after `rebuild-witnesses`, name the nodes and say to move their directories aside and keep them. Falling back to
an older log was rejected, because the log replicas would then discard the only copy of approvals. If different shards
are reachable only at different sites, the command is refused too: an election copies no snapshot.

**Test:** `SurvivorAdoptionTest.refusesATailThatNoStoreReachesUntilItIsMovedAside`.

**Rerun:** The refusal makes the original script invalid. An adapted copy requires the refusal, both log replicas'
names, an unchanged hold and nonempty tails, follows the remedy, and then requires all 20 approvals. It passed.

**Cost:** One more step for the operator in this case.
