# F52: a witness with an unreadable state file never started

**Found by:** A model-run tester.

**How it showed:** Every start exited with an I/O error, which left a group of two.

**Cause:** Every `IOException` was fatal.

**Fix:** A failed read of the open file counts as corruption. A failure to open it is still fatal.

**Test:** `WitnessStateFileTest`.

**Rerun:** The witness recovered from the other two.

**Cost:** None.
