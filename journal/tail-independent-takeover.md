# A takeover that does not wait for the tail

It follows [sealed segments](sealed-segments.md) and [their review](review-segments.md). All runs were model-run.

## Problem

A stale store had to download and store a delta before it led, and that held every key and listing page of the absence. Three more faults were known or found:

- A skip could lose approvals while one log replica lacked segments.
- A store that started after its leader's skip needed a rebuild.
- The entries after the last delta capture and refund payments from all over the tail. Each waited for a whole segment, one after another.

## Redundancy of a skip

| Option | Assessment |
| --- | --- |
| Hold the base until the site has every segment | Unsafe. A skip discards the state at the base, so the retained journal cannot produce the segments again |
| Offer only confirmed versions of a delta | Needs old versions of merged files, and one dead log replica sends every takeover to the journal |
| The store downloads the segments that an in-sync log replica has not confirmed | Chosen. That is normally none or one. With too many for its memory, no delta is offered |

`SegmentRedundancyTest.keepsEveryApprovalWhileALogReplicaLacksSegments` lost approvals before. Its first version passed on the old code, because the store had fetched everything before the second loss.

## Keys

| Option | Assessment |
| --- | --- |
| Keys and listings in the segments | Any replica could supply them. But each would need a durable log of its unsealed keys at all times, and listing pages are not ordered by sequence number. Not built |
| Filters in the delta, loaded page by page | Random keys touch every page at once, so at peak the store waits for all of them: 1.25 bytes a key or more. Not built |
| Merged runs on the log replicas' disks | No memory, but several reads for each new payment, and the log replicas' files differ. Not built |
| The leader writes immutable index files. The log replicas keep a filter of each in memory, and the store asks them | Chosen. No byte for each key precedes the first payment, and the files are copied, confirmed and retained as segments are |

The price: only the log replicas have the index files. If all of them lose their disks during the import, the store needs a rebuild, which an operator must start.

An index file also has the *first* value of each listing page, event page and `PaymentState`. Later values stay in the delta. A stored row is therefore always the newer one,
and the files can be imported in any order. The file that the store's own position falls in is installed with the delta.

## Results

The simulator's log replicas read 3.3 KB/s in this test, so the times mostly count bytes. Its merchants send about one capture, refund or revision for each payment, and its segments have 32 records.

| Tail | Operations | Term installed before | With keys and listings deferred | With `PaymentState` too | Its table files | First approval in each shard, on a normal disk |
| --- | --- | --- | --- | --- | --- | --- |
| 150 KB | 629 | 6.8 s | 5.5 s | 4.25 s | 7 KB | 2.0 s |
| 300 KB | 1,257 | 14.5 s | 6.5 s | 5.25 s | 12 KB | 2.25 s |
| 600 KB | 2,513 | 18.3 s | 9.5 s | 6.5 s | 19 KB | 2.5 s |
| 1.2 MB | 5,032 | 33.3 s | 15.75 s | Passed; time not recorded | | 2.5 s |

The third column is the review's. After other changes had shifted the seeds, and with them the topology, the four lengths took 19.75, 12.25, 19.5 and 20.5 s, and the last column was measured then. On the slow disk the first approval in each shard took 18 to 28 s, with no trend: block reads and background transfers share that disk with the commits.
500 stale schedules passed.

`bin/lantern bench incident stale-standby --absence N --duration 15 --drain-timeout 20 --check responses`, at 12,000 payments/s with 12 shards and 40,000 merchants,
on an idle machine with 32 cores. One run each. Times are from the end of the cut, and for the last shard or replica.

| Absence | Largest delta | Every shard has a leader | Index files imported | Segments fetched | Failed checkouts | Stolen |
| --- | --- | --- | --- | --- | --- | --- |
| 45 s | 3.9 MB | 1.95 s | 2.8 s | 5.8 s | 1.65 s | 1.95% |
| 270 s | 6.5 MB | 1.99 s | 7.3 s | 10.2 s | 2.70 s | 0.15% |

The time to lead did not grow, but the failed checkouts did: held payments drain more slowly beside the import, with every process on one machine. No response was invalid.
**The target of 1.1 s is not shown.** These figures use `Server-Timing` and a short drain, which left 1,535 and 1,819 operations unresolved, so they cannot be compared with the earlier 0.934 s.
No absence of an hour was run.

## Failed checkouts

With the default options, [d58300f1](incident-figures.md) lost **2.431 s,** so the regression from 0.934 s is real. Three variants of c6cf8a9a then ran once each on one machine,
with `--duration 8 --drain-timeout 6 --check responses` and an absence of 120 s. Times are from the end of the cut.

| Variant | Failed checkouts, s | Late | Added p50 in seconds 0, 1 and 2 | Index files imported | Segments fetched | Stolen: mean, worst second |
| --- | --- | --- | --- | --- | --- | --- |
| Unchanged | 2.625 | 24,806 | 3.7, 2.9, 1.6 s | 5.8 s | 9.3 s | 0.4, 22% |
| Background import and fetch start 8 s later | 2.397 | 22,295 | 3.7, 2.7, 1.6 s | 10.8 s | 11.1 s | 0.2, 6% |
| Handshakes at normal priority, and no arrival order | 3.016 | 27,680 | 3.6, 2.9, 2.1 s | 6.0 s | 8.7 s | 2.7, 26% |

**Neither the import nor the edges' changes explain it.** The differences follow the stolen time, and the payments of second 0 wait about 3.7 s in every variant. So the delay arises before
the background transfers matter. Each run left under 4% idle in its worst second, and the generator lagged by 1.3 to 1.9 s at p99. Each also has about 5,300 unanswered checkouts, probably from the short drain.

### A timeline of the first seconds

Twelve runs followed on two machines with 32 cores, with `--absence 45 --warm-up 20 --duration 3 --drain-timeout 2 --check responses`. They sampled each role's CPU time and
counted the responses in each 250 ms. The scripts and switches are in e815b846 and a9d7f1e6. The short warm-up made checkouts fail before some incidents, so the table has the
median latency of the payments of the first half second, which includes about 0.8 s at the acquirer. A checkout is late above about 3.8 s. One run each, unless two figures are given.

| Variant | Latency, s | Index files imported, s after the kill | Failed checkouts, s |
| --- | --- | --- | --- |
| 92086b20 | 3.07, 3.14 | | 2.85, 0.88 |
| Unchanged | 3.91 | 2.5 to 3.0 | 1.48 |
| A key answer repeats only its own reads. The rows below include this | 3.52, 3.35 | 2.5 to 2.9 | 1.46, 1.13 |
| No key query, which is unsafe | 3.60 | 2.4 to 3.2 | 0.99 |
| Import and fetch 3.5 s later | 3.45 | 5.9 to 6.6 | 6.26, nearly all before the incident |
| The earlier warm-up, which leaves surplus connections | 3.60 | 2.6 to 3.5 | 5.01, nearly all before the incident |
| **Import right after the skip, and fetch 3.5 s later** | 3.20 | 1.0 to 1.3 | 0.88 |
| 92086b20 with the later warm-up (ed3767c8), with 2 to 7 cores stolen | 4.69, 4.23 | | 4.20, 2.26 |
| `kill-active --direct-links false`, its machine's first run | 3.41 | | 3.24 |

- **The fixed delays had not changed.** Without stolen time, the stores had mostly skipped after 0.8 s, the epoch started after 1.7 s, and the shards had leaders after 2.0 s.
- **From 2 to 4 s the machine is saturated,** with 1 to 3 cores idle. Handshakes of the generator and the edges take up to 20. The first payments are then within a few tenths of a second
  of being late, so a little more work fails thousands of checkouts.
- **The import had added its work to exactly that time,** and the key queries theirs until it ended. Each answer also repeated every waiting read of its shard. Removing either one alone left the other, which probably explains the first experiment.
- **The stores had been nearly idle from 0.8 to 1.9 s,** while the witnesses decided. The import now runs there if the delta took at most 1.5 s, and pauses for the term's first 3.5 s.
  Without that condition, it delayed the other shards' deltas on the simulator's slow disk beyond 30 s.
- **The price:** the absence's segments reach the new site up to 3.5 s later.
- **Wrong guesses:** that the query's round trip mattered, and that the surplus connections of the earlier warm-up explained the old figure. The runs of ed3767c8 were too disturbed to settle the second.

With the absence of 120 s and `--duration 8 --drain-timeout 6 --check responses`, as for the 2.625 s above, three runs of ad31bf0f in this order on a fresh machine:

| Failed checkouts, s | Late | Unanswered | Imported, s after the kill | Stolen: mean, worst second |
| --- | --- | --- | --- | --- |
| 2.117 | 19,074 | 5,448 | 1.8 to 2.8 | 0.23, 1.75% |
| 0.957 | 5,883 | 5,474 | 1.5 to 6.6 | 0.23, 9.6% |
| 0.902 | 5,598 | 5,126 | 1.4 to 1.9 | 0.03, 0.14% |

Two of three meet the target of 1.1 s. In the first, the generator also failed 750 checkouts at its own limits. No run of the old code alternated with these, and none used the default options.
A longer absence does not finish its import before the term.

### A log replica's reads

| Option | Result on the slow disk |
| --- | --- |
| Every read of a file waits in one queue, and enters the disk's thread one at a time, with or without priorities | Two of four tails missed the 30 s, probably because a block of the journal then precedes each range of a delta |
| Only the background transfers do so | Chosen. A journal read waits for one of their ranges at most, but still behind deltas |

## What remains linear

| Part | Cost | After an hour at 10,000 payments/s, calculated |
| --- | --- | --- |
| Catalog rows and the list of index files | About 300 bytes for each 16,384 keys, plus the bitmap of late records | Under 1 MB, and up to 4.5 MB of bitmaps |
| A key query | One filter test for each file | 180 filters in each of 12 shards. 0.2% of new keys also wait for one file |
| The deletion of an uncaptured authorization's row | 11 bytes a capture | 100 MB if a quarter of the payments are captured |
| A payment's later states, rejected keys, late records, customers | 33, 13 and about 150 bytes, and more | Depends on the traffic |
| The entries after the last delta | One index file for each payment of the tail that they capture or refund a second time | At most all files, with many such requests. Not measured |
| Accounts | Up to twice the accounts that changed | Bounded by the merchants, not by the time |
| Filters | 3 bytes a key, in each log replica | 108 MB. Beyond 256 MiB the store imports the newest files first |

## Wrong guesses

- **That keys were most of a delta.** With captures and refunds, `PaymentState` was half of what remained without them.
- **That a scan could simply turn off block reads for its segment.** Periodic scans then made every retry in that segment wait for the whole file.
