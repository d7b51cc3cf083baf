# 3.11: one shard's tail kept every shard's journal

**Found by.** A model-run review, by reading.

**How it showed.** With two of site b's three stores down, the journals of two stores at site a grew with the traffic of all their shards.

**Cause.** The tail quota counts each shard's own bytes, but all shards of a node share its segments, which were removed only from the oldest.
The shards that have both sites continue when the others reach their quota, so nothing bounded the journal.

**Fix.** Once trimmed shards have left over 2,176 MiB in retained segments, the background thread rewrites each segment of which a quarter or more is theirs.
The copy has every record except those shards' entries, at the same block offsets, and holes for the rest. It is fsynced, and then renamed over the segment.

| Risk | Why it does not occur |
| --- | --- |
| An only copy is lost | An entry goes only if its own shard has trimmed the whole segment, the condition under which the file was already deleted when all shards met it |
| Recovery starts a log at an uncommitted entry | Tasks are planned with a segment's first frame and start when it is durable, so no rewind that they depend on can be lost |
| A crash during the copy | The segment is unchanged. The next compaction deletes the copy |
| Damage gets a new checksum | Each frame is verified first. A damaged segment is logged and left as it is |
| A read that began before the trim | It ends early, as at a removed segment |
| An older release | The padding is a probe record, whose payload every release skips. This follows from their code, and was not run |

| Rejected without a run | Reason |
| --- | --- |
| Deleting the segments that hold no retained entry | A shard at its quota still writes a little to nearly every segment |
| Appending the retained entries to a new segment | A new record type and a new order of recovery |
| Refusing the healthy shards' payments | It stops them on a disk that may have room, and does not help a follower |

**Test.** `SharedSegmentsTest`. It counted files, and now measures the allocated bytes against the same eight segments, with a retained entry in every segment.
`JournalRecoveryTest.recoversEveryShardWhileOneRetainsItsEntries` adds random rewinds and power losses.

**On real processes.** The builds had segments of 1 MiB in place of 32, and no other change; the full size was not run. After 14,098 payments with 20 KB of metadata each, the two journals
held 115 and 114 MiB in files of 177 and 179 MiB. Site a was killed and restarted on them, site b caught up, and site a was killed again. All 1,410 sampled payments replayed at b.
Without the fix they held 158 and 160 MiB after 12,471 payments, and had never shrunk.

**Cost.** Each such segment is read once and its remaining entries are written again. The journal still grows by about 64 KiB for each 32 MiB, and a restart reads the holes too,
so its time grows as before. A file system without sparse files gains nothing.

**Check of the changed test.** A model that did not write it read `SharedSegmentsTest`. The bound is still 8 of 12 segments, now in allocated bytes, and every segment has a retained entry. The setting for spare segments fell from 1 to 0, which is one segment of slack. It is otherwise stricter, and needs a file system with sparse files.
