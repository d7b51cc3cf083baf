# F102, second part: `retire-site` discarded the journal that the remaining site needed

**Found by** a model-run tester that attacked the fix of F102, on real processes. An empty standby store joined without a segment, the active site was destroyed, and the operator retired it before the standby's stale store had started. 19 of 80 approvals stayed unreadable.

**Cause.** A retirement waived both sites' statements (R8), so the log replicas discarded their logs at once. It also removed the base, so the stale store replaced its state with a snapshot that lacked the segment.

**Fix.** From format 5. The command is never refused for this, and the log replicas still leave the set at once.

- They keep their logs until a store of the remaining site has stated all history.
- The change that removes the base records the leader's commit position as `retained_tail_end`. A statement must reach it, and it tells a restarted log replica which entries are committed.
- A stale store accepts only a snapshot with every later segment (`RequiredSegments`). Otherwise it copies the retained logs and builds the segments (`RetainedTailCopier`). If no log replica has an entry for it, it takes the snapshot.
- `HistoryChecker` goes on checking the remaining site after a retirement.

**Rejected designs.** A refusal would block the command when the stale store is destroyed too. Keeping the log replicas in the set would keep the tail quota, which the command must lift.

**Not covered**, from reading:

- After `reinstate-site`, the log replicas restart their logs at the new base, even if the stale store has still not started.
- A restarted log replica whose log ends in an earlier term than `retained_tail_end` cannot prove that its entries are committed, and supplies none.
- No random schedule retires a site.

**Tests.** `HistoryRetentionTest` retires the site before and after the takeover, with and without a restart of the log replicas, and once with their disks lost. With the old discard condition restored, the first four cases fail in `HistoryChecker`. The script of the tester passed in one run: all 80 approvals are readable.

**Cost.** Five optional message fields. The retained logs do not grow, but stay on disk for good if a segment is lost everywhere. While the remaining site lacks a segment that a stale store might build, that store stays out of the set until every log replica has responded.
