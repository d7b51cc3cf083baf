# Settlement seed 811 fails "every approval settles"

**Found by** a run of the settlement schedules beyond the seeds of CI. Release 0.4.0 fails the same seed on the same invariant.

**Symptom.** The host rejects the capture of transaction 306 until `capture_refused` is raised. The capture succeeds 11 s after the last cutoff, so the schedule ends with a charge that has neither settled nor an open exception.

**Cause.** A refused capture is repeated at most 15 minutes apart, and is postponed while its batch closes. The schedule skips most of each day, so the backoff outlasts its short days, and it has no further day after the capture.
The sale is resubmitted at each close, and its funds stay pending. Release 0.4.0 also sends a refund of the uncaptured sale in this seed, which is F124.

**State.** Not changed. The schedule would need one more day for a capture that is confirmed after the last cutoff.
