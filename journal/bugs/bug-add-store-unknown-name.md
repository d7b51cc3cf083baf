# `add-store` accepted a store that another store's file lacked

**Found by:** A model-run review, by reading.

**How it showed:** In a unit test the command was accepted. By reading, a leader with such a file halts when it looks up
the new replica.

**Cause:** Only the witnesses' files were checked.

**Fix:** The command is refused while the settings of a running node lack the store, and names those nodes.

**Test:** `OperatorCommandsTest.refusesAStoreThatAnotherStoresConfigurationLacks`.

**Rerun:** The script of F51 passed with the check. The refusal was not run on real processes.

**Cost:** None.
