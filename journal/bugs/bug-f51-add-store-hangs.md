# F51: `add-store` never returned while a store was lost

**Found by:** A model-run tester.

**How it showed:** The command waited for up to a day, and blocked all other moves in the site.

**Cause:** A move removed the fullest replica, and waited for the lost one to be in sync.

**Fix:** A move first replaces a replica that is down and out of sync, and only running stores are balanced.

**Test:** `OperatorCommandsTest.finishesTheMovesToAnAddedStoreWhileAnotherIsLost`.

**Rerun:** `add-store` exited with 0, and no move remained.

**Cost:** Placement now depends on which stores report, and not on the state alone.

## The two remaining waits

**Cause:** The witnesses, and then the leader, kept a retired store until every other replica of its site was in sync, a lost
one included. Nothing named a new store that had failed.

**Fix:** A move waits only for its new store and for replicas that run. The status has `move_obstacle`, which the commands print
with the remedy. Abandoning such a move was rejected, because a restart of the new store would discard hours of copying.

**Test:** `OperatorCommandsTest.finishesTheMovesOffARetiredStoreWhileAnotherIsLost` and
`namesTheFailedStoreThatAMoveWaitsForUntilItIsRetired`.

**Rerun:** The first run left one running store for `replicas_per_site: 2`, so its move could not end, and two of its checks timed out.
With a further store, `retire-store` returned beside a lost store, and `add-store` named its killed store. Retiring that ended the move.

**Cost:** A shard whose other replica is lost keeps one running replica in that site through the move, as it had before.
