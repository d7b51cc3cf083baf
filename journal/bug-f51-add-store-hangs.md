# F51: `add-store` never returned while a store was lost

**Found by:** A model-run tester.

**How it showed:** The command waited for up to a day, and blocked all other moves in the site.

**Cause:** A move removed the fullest replica, and waited for the lost one to be in sync.

**Fix:** A move first replaces a replica that is down and out of sync, and only running stores are balanced. A move
still waits if its new store fails, or if a running store is retired while the shard's other replica is lost.

**Test:** `OperatorCommandsTest.finishesTheMovesToAnAddedStoreWhileAnotherIsLost`.

**Rerun:** `add-store` exited with 0, and no move remained.

**Cost:** Placement now depends on which stores report, and not on the state alone.
