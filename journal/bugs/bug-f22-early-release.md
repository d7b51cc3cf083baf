# F22: a release during the replay erased the gap

**Found by** a model-run tester. After a restore, `release-hold` was accepted while the leader still replayed its journal.
All 40 lost ids went to another merchant, `reconcile` listed none, and 5 approvals were voided.

**Cause.** A leader skipped references and recorded a gap only if it saw the hold, which is transient.

**Fix.** The view has a `recovery_id` that changes with each restore, rebuild, adoption of survivors and `set-hold`, and outlasts
the hold. A rebuild derives it from the epoch and the time, since two restores can use one epoch. Each shard stores the id of its
last gap. A new term whose view has another id proposes the gap, and starts no handler or timer until that is applied.

Refusing the release until every shard has reported its gap was not chosen: it needs a new report, and still repeats the gap in each term.

**A fault of the first version.** An upgraded witness gave an id to a `set-hold` during an upgrade. Replicas of the old release dropped it
from their checkpoints, so a later takeover recorded a gap without a hold, and suspended all pending refunds. A tester found that
on real processes. Such a hold now gets no id, and the tester's script passes (6 of 6 refunds sent). The tester then showed the same with
`adopt-survivors`, which needs its id because entries may be lost. The end of the upgrade now clears that id, or replaces it if the hold is still set.
That left a window: the hold is released, and the upgrade ends, while an adopting leader still replays its journal.
The upgrade now ends only once every shard has served for 2.6 s, which is twice the time in which a leader that applies nothing is reported as stalled.
The first test of this passed without the fix, because its release was refused before the terms were installed. It now fails without it.

On a cluster of 0.2.0 the upgrade ended 2.3 s after its last node reported, and the shard had skipped 3.9 billion sequence numbers. That run shows the wait, but
not the window: the replay had already ended. A witness of 0.2.0 that leads at the adoption still assigns no id.

**Tests.** `RecoveryIdTest`, `SystemShardTest`, `OperatorCommandsTest`, and the witness's `FormatUpgradeTest`.

**Rerun.** No id was reused, `reconcile` listed all 40, and none was voided.

**Cost.** One commit before a shard serves after a recovery. New fields in the view, two commands and two images; old nodes ignore them.
