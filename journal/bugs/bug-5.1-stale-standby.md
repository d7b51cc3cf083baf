# 5.1: a stale standby refuses payments for over 30 s

**Much shorter, but still unbounded.** With [sealed segments](../sealed-segments.md) a takeover copies about an eighth of the tail, and applies almost none of it.
The fourth attempt, below, had failed. [tail-reads.md](../tail-reads.md) has the first three.

**Found by.** A model-run measurement on separate machines: 48 to 70 s, and later about 31 s on one machine.

**Cause.** A shard serves only when its leader has copied and applied every entry that its site missed. Until then it cannot tell a new
idempotency key from a retry, and would charge twice. The time grows with the absence, up to a tail of 64 GiB.

**Attempt.** The one known waste that remained was that a store which starts after the epoch copies nothing. The witnesses were changed to move shards to it
where, by the reported indexes, it would finish before their candidate. The simulator had 24 shards, three stores with two replicas a site,
90 s of missed payments, and a third store that started 8 or 16 s late. Seconds until every payment shard had a leader, before and after:

| CPU for each byte | Late by | Seed 7 | Seed 9 | Seed 10 |
| --- | --- | --- | --- | --- |
| 200 µs | 8 s | 20, 20 | 18, 18 | 41, 24 |
| | 16 s | 21, 21 | 18, 18 | 25, 22 |
| 400 µs | 8 s | 28, 28 | 49, 40 | 73, 49 |
| | 16 s | 45, 47 | 41, 40 | 54, 47 |
| 800 µs | 8 s | 83, 65 | 85, 73 | 99, 112 |
| | 16 s | 66, 66 | 77, 71 | 135, 106 |

It brought one of 13 cases from above 30 s to below. Counting the system shard too, which had half of the tail, and with slow log replica disks as a third case, it was slower in 8 of
18 runs and faster in 4. It was not kept, and did not run on real processes. Two traces also showed candidates being replaced in mid-copy, which was not followed up.

**What a fix needs.** No division of the work bounds the time. With the active site destroyed, only the log replicas have the tail, and a full one takes 275 s over 2 Gbit/s.
Serving within 30 s needs an index of keys at the third location, so that new payments can start before the copy ends. That is a new design, and was not tried.

**Test.** `StaleSiteTakeoverTest.takesOverWithin30SecondsWhateverTheLengthOfTheTail`. It was an expected failure until then.
