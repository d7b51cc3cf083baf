# F29: rebuilt witnesses left a tail that the standby could not use

**Found by:** A model-run tester.

**How it showed:** After `rebuild-witnesses` with the standby down, and then the loss of the active site, 40 approvals
were lost.

**Cause:** The rebuilt in-sync set lists every node, so the leader took the standby for a member and its own commit
index for the base.

**Fix:** An adopting leader uses the start of its own log as the base, or an earlier base that the log includes or at
which a sealed log replica's tail starts. No node trims during the adoption. If the leader was itself rebuilt during the
absence, its log can start too late; the standby then cannot take over until it has caught up.

The first version took the start of the log even where the witnesses still had an installed base. Replication seed 2351
then moved the base beyond the absent site, after `adopt-survivors` under a rebuilt leader. An installed base that the
adopted log includes now stays. The seed, which `SimulatorTest` runs, passes. No tester has read this correction.

**Test:** `SurvivorAdoptionTest.keepsTheStandbysTailWholeWhenWitnessesAreRebuiltInItsAbsence`.

**Rerun:** Site b took over with all 60 approvals.

**Cost:** With a site absent, the log replicas copy the retained journal before the shards serve; not measured.
