# F102: An empty standby store joined without a segment, and the journal that could reproduce it was trimmed

**Found by** a model-run tester, on real processes. 17 to 23 of 80 approvals were unreadable after the active site was destroyed.

**Cause.** The join advanced the base, so the log replicas trimmed the tail from which the site's stale store could have built the segment. That store then replaced its state with a snapshot that lacked the segment.

**Fix.** From format 5 (R8):

- Each acknowledgement states whether the store has all history. The base advances only as far as one store of each site has stated that, or as all of a site's replicas have passed, since no state there can then use the earlier journal (`SiteHistory`).
- A takeover from a tail must move the base. Each append therefore carries both sites' indexes, and a log replica trims no further than the highest that it has seen of each.
- A stale store that can continue from the log replicas' journal accepts only a snapshot with every later segment, and otherwise copies that journal.
- The tail quota applies while the base waits.

**Failed attempts.** The first version passed in the simulator and still failed the script: a snapshot that the witnesses require bypassed the guard. Once the schedule covered that, the checker found three more holes. A store without a checkpoint counted as empty. A statement beyond the base outlived its sender's disk. After a takeover had moved the base, a stale store's snapshot was unguarded. An exception that let the base jump when no log replica was a member also failed the checker, and was removed.

**Not covered.** A log replica that was outside the set during a takeover from a tail still restarts its partial log at the new base. The rule that all replicas have passed an index ignores unlisted stores, which matters only after `rebuild-witnesses` on a grown cluster whose standby is stale.

**Tests.** `HistoryRetentionTest` and `HistoryScheduleTest`, with a planted bug for each guard. The script `segments/empty-store-join-loses-segment` passes: all 80 approvals are readable.

**Cost.** Three optional message fields. While a site's members lack segments and another of its replicas is down, the journal grows as during an absence, and payments are refused at the quota. If no log replica can continue from the held base, the loss of a site then stops the shard until that site returns or is retired. A log replica that restarts after a stale takeover keeps the old tail until the lost site returns, so it can need twice the quota. The effects on throughput, rebuild time and disks were not measured.
