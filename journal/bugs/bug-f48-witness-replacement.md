# F48: a witness with a new name never joined

**Found by:** A model-run tester.

**How it showed:** The replacement needed restarts that stopped payments, and the loss of one more witness stopped them
for good.

**Cause:** Every node fixed its list of witnesses at start.

**Fix:** All read the list from the newest configuration. A witness answers the recovery request only of a current peer,
so the new one votes only after both others have dropped its predecessor. For a stopped predecessor that equals the loss
of a disk.

**Test:** `OperatorCommandsTest.servesWithAWitnessThatWasReplacedUnderANewName`.

**Rerun:** `witness-4` joined without restarts. No payment was refused during the later restarts, or after the loss of
`witness-1`.

**Cost:** None.
