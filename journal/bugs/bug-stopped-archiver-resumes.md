# An archiver that had stopped for lost entries resumed, and deleted them

**Found by:** a model-run tester, on real processes of 8fed896c.

**How it showed:** `adopt-survivors` lost 10 approvals that the archive had. The archiver stopped as documented, and its unit restarted it. Once the stores had trimmed the diverged index, it started a new chain and deleted the old one: 0 of the 10 remained.

**Cause:** the only check compared entries that both sides still had. A gap was always taken for an archiver that had fallen behind.

**Fix:** a store that cannot send the requested index sends the shard's adoptions, and the archiver applies the rule of a replica's log to its own last entry (`LogPositions.isAbandoned`).
A marker file in the archive was rejected, because it would miss an archiver that was down during the adoption.

The manual also called survivors newer than the archive, which is false for a standby that was absent.

**Tests:** `ShardArchiveTest.startsNoNewChainOverEntriesThatAnAdoptionHasLost`, and its counterpart for an adoption that lost nothing. In the rerun of the tester's script the archiver stopped 11 times, and the archive kept all 10.

**Cost:** one optional field. A leader that still runs 0.4.0 does not send it.
