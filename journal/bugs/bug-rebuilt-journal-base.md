# An adopted, rebuilt journal made a base that the standby lacked

**Found by** replication seed 2639, and the rest by reading. **Fixed for `adopt-survivors`.**

**Cause.** A store that loses only its journal starts a new one at its checkpoint. With two commit paths, that position can have committed through the log replicas alone.
If those had lost their disks too, the store proposed it as the base. The standby could then not connect to the tail, so every later approval was usable at one site only.

**Options.**

| Option | Result |
| --- | --- |
| Keep the known base if a sealed log replica has the entries between | Built first. It covers the seed, and not empty log replicas |
| Always wait for the standby when the start is above the known base | Rejected. The base of two paths is in memory, so after a power loss every trimmed journal is above it (`adoptsTrimmedLogsWithEmptyLogReplicasAndNoStandby`) |
| Refuse `release-hold` until the standby has rejoined | Rejected. A restore would wait for the rebuild of a whole site, and the invariant would need an exception |
| Record in the journal that its start is no trim | Not built. It changes the format, and the record must outlive its file |
| Recognize the rebuilt journal by its disk id | **Chosen.** The in-sync set has each member's id, and a new journal gets another |

Such a store keeps the known base, so no empty log replica can join, and the set waits for a standby store or for `retire-site`. The witnesses predict that, and refuse the command with both remedies.
A store of the former standby is not affected, because the other site was on every commit path.

**Tests.** Two new cases of `AdoptionBaseTest` failed with "the absent site holds the base" before. A third retires the standby. None ran on real processes.

**What remains, by reading.** Rebuilt witnesses know no disk ids, so after `rebuild-witnesses` the base is still the journal's start ([F29](bug-f29-rebuild-moves-base.md)).
A store that installs a snapshot keeps its id. It joins within 600 ms of the standby or less, so a loss of every log replica just after that can still leave a start that the standby lacks.
