# F23: `adopt-survivors` took a stale log

**Found by:** A model-run tester.

**How it showed:** A stale store of the active site was appointed although the standby's log had 20 more approvals. Four
nodes halted, with advice to restart them empty.

**Cause:** The candidate sealed only the old in-sync set, the witnesses compared logs only within one site, and the base
was kept even if the adopted log lacked it.

**Fix:** The witnesses record the end of the newest log that any store or log replica reports (`adoption_target`), and
appoint only a store that can copy to it, through other logs if need be. The candidate seals every node and adopts
nothing older. Nothing is trimmed or discarded meanwhile. The first version left out the last point: a log replica
outside the set discarded the target at the appointment, and edge schedules 41 and 69 then never recovered.

**Test:** `SurvivorAdoptionTest.adoptsTheStandbysLogInsteadOfAStaleOneInTheActiveSite`, and `EdgeScheduleTest` for those
two seeds.

**Rerun:** All 20 approvals were readable, and no store halted. That run preceded the correction for the two seeds.

**Cost:** An adoption waits up to 2 s for nodes that do not answer, and may move the epoch. New optional fields in the
view, the report and the seal result. A witness of 0.2.0 that leads during an upgrade records no target.

## A node that misses two adoptions

**Cause:** The view held only the last adoption, and a rebuild of the witnesses lost that too.

**Fix:** The view lists every adoption. Each store and log replica keeps the list in its journal, and rebuilt witnesses take
back those that precede the log which they adopt. A restore keeps no journal, so it gives the cluster a new
[id](bug-f10-foreign-directory.md), and a node from before it halts. Counting adoptions in the term number needed no storage,
but was rejected: it would halt a store that is merely stale in one shard and has the only copy of another.

**Test:** `SurvivorAdoptionTest.haltsANodeThatReturnsAfterTwoAdoptions`, which was expected to fail before.

**Rerun:** On real processes, a log replica with the only copy of 20 approvals was down through `adopt-survivors`, a restart of
every node and `rebuild-witnesses`. It halted and named the first adoption (one run).

**Cost:** A journal record of format 3. Each append and report carries the list, which is empty until the first adoption.
