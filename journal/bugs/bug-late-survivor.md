# A node that returned after an adoption lost its newer log

**Found by:** The developer's review of the fix of F23.

**How it showed:** In the simulator, a log replica that was down during `adopt-survivors` discarded its 108 entries when
it returned. By reading, a store overwrote the entries after its checkpoint.

**Cause:** Nothing told a returning node that its entries were given up, and not merely uncommitted.

**Fix:** The view and every append name the term and the end of the last adopted log. A node with commands beyond that
end halts before it changes its log, and says to keep its directory. [Several adoptions](bug-f23-stale-survivor.md) came later.
A tester found by reading that the empty entry of a failed candidate defeated the first version, because its term
ordered the adopted log after the node's. The recorded end now leaves such entries out.

**Test:** `SurvivorAdoptionTest.haltsANodeThatReturnsAfterTheAdoptionWithANewerLog`.

**Rerun:** On real processes, a tester's script with a stalled adoption erased the late log replica's tail in 2 of 2 runs
of the first version, and passed its one run with the correction.

**Cost:** Such a node needs an operator even if its extra entries were never committed. After an adoption, each append
has one more small field.

## The correction halted nodes that had lost nothing

**Found by:** A campaign of replication schedules, in which 6 of about 9,000 seeds halted a node. Seed 100854 was traced.

**Cause:** The end also left out the empty entry of an ordinary election. That candidate had sealed a quorum, so a longer
log of the earlier term had only uncommitted entries. Separately, by reading, a log that starts at an empty entry cannot
recognize it, and halted too.

**Fix:** `adopt-survivors` starts a new term, and only empty entries from that term on are left out. The adoption lists their
positions. Rebuilt witnesses cannot know which terms had proof, and keep the rule that prefers a halt to a loss.

**Test:** `AbandonedEntriesTest`; two of its cases fail without the fix. Other changes altered what those seeds do, so the
evidence is the rate: none of 21,500 later schedules failed. It was not provoked on real processes.
