# F105: an archive without a segment was reported as complete

**Found by:** a model-run tester, on real processes.

**How it showed:** after the deletion of one archived segment, as `backup verify` advised, the archive's age stayed at 2 s and `backup run --once` exited with 0. The restore then failed.

## Cause

"Restorable" meant that a snapshot's name and the journal's names fit together. Segments were looked at only while a snapshot was taken, and a damaged one never.

## Fix

`SnapshotIntegrity` decides whether the newest snapshot counts. `last-sync`, the barrier, `--once` and the need for a new snapshot all depend on that one answer.

- Every listed segment must have a file. The directory is listed again when its time changes, and at least every 10 s.
- A background pass reads the snapshot and its segments, and so does `--once`. A damaged segment is renamed, and deleted only once it has been copied again.

The repair is a new snapshot, and not a copy of the one segment, because retention may have released that segment.

## Tests

The three `ShardArchiveTest.confirmsNothingUntil...` tests fail with the check removed. The script `recovery/archive-lacks-segment-reports-success` passes (one run).

## Cost

`--once` reads the whole newest snapshot and its segments. A running archiver reads them at the snapshot rate for at most a tenth of the time. Neither was timed on a large archive.
Damage counts as unnoticed until the next pass: by calculation up to three days for 1.4 TB at the default rate.

## A gap in the first fix

A model-run tester deleted one segment and truncated another. `--once` skipped its check because the snapshot was already incomplete, and the new snapshot reused the truncated file unread.
It now reads the files after each snapshot. The test is `ArchiverTest.repairsAnAbsentAndATruncatedSegmentInOneRun`.
