# Sealed segments

## Problem

A replica had to hold and apply all history before it served. A site that had missed two minutes cost 6.2 s of failed checkouts when it
took over, and that grew with the absence. RocksDB also compacted final records, which never change.

## Design

- A **segment** is an immutable file with the final records of up to 16,384 consecutive sequence numbers, or 4 MiB.
- The leader builds the next one and proposes a **seal**: its range, a bitmap of the sequence numbers that were not final, and a digest. Every
  replica then builds the same file from its own hot table, checks the digest, and deletes the range. So any replica can supply any segment.
- A record that becomes final later goes to the general table. Sealing therefore never waits for a pending operation or for settlement.
- The records of older releases are simply unsealed. Sealing them, one segment a second, is the migration, and its progress is in the journal.
- The digest leaves out `encrypted_card` and `details`. Each block's checksum covers them, so a file can be rewritten without them.
- A read of a segment that is not local throws `MissingSegmentException`. It never answers "absent".
