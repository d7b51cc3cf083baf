# A witness that outlived a restore halted the restored stores

**Found by** a model-run tester. One witness was frozen during a restore, and resumed. The restored stores halted as another cluster's.

**Cause.** Any witness sent its last view to a node that had none. That view had the previous cluster's id, which halts a restored journal and binds an empty one.

**Fix.** `rebuild-witnesses` is refused beside a [frozen witness](bug-rebuilt-witness-state.md). For one that is unreachable, a witness sends a view with an id to a journal without one only while it follows a leader
whose commit it has seen. Two old witnesses that keep a leader between them, or one that is both frozen and unreachable, still send it; the restore requires that they are stopped.

**Test.** `SurvivorAdoptionTest.givesAnEmptyJournalNoClusterIdUntilTheWitnessHasALeader` fails without the fix.

**Rerun.** In the tester's script the command is now refused. In a variant, the witness lost its leader before it froze, and the command could not reach it. A restored store halted without the fix, and the cluster served with it (one run each).

**Cost.** A store or log replica with an empty directory gets no view while the witnesses have no leader.
