# Cold storage

## Problem

A store's disk grew for ever, a rebuild copied all history before it joined, each backup snapshot copied every segment again, and one damaged
block made a store discard its replica. [Sealed segments](sealed-segments.md) could be missing only for a while: most work simply waited for all of them.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| Who decides an eviction? | A journal command for all replicas, or each store | Each store. An eviction moves a site's copy and removes none, and no replicated state depends on it |
| How does a store know its objects? | List the bucket at each start; one watermark; a marker file for each object | Markers. A start needs no remote call, a lost object is one deleted marker, and the name carries the erasure revision |
| When is a segment uploaded? | At once, or when it leaves the hot window | When it leaves. The default directory shares the disk, and most segments are then already erased |
| What is read back? | One block, or the segment | The segment. Only the whole has a digest, and waiting reads use it before its file is durable |
| How are pending operations pinned? | Reference counts, or reading their families before each eviction | Reading. A read keeps a segment for 10 s, so there is one mechanism and no count to get wrong |
| A read that applying did not foresee | Halt, then wait for every segment; commit each needed record first; reload the checkpoint | Reload. After a halt the store would have to fetch all history. Committing records would give erasure more copies, but it is the only option that survives the loss of every reachable copy |
| The S3 client | The AWS SDK on the JDK's HTTP client, or MinIO's with OkHttp | The AWS SDK, with a fixed endpoint, region, defaults mode and credentials. MinIO's was not tried |

## Results

All runs were model-run, once each, on a machine whose load was about twice its 32 cores. The cluster had 8 million generated payments in
2 shards, one store a site, and 30 ms between the sites. The times are upper bounds, and their differences are mostly noise.

| `lantern dev replay-keys` through an edge | p50 | p99 |
| --- | --- | --- |
| Every segment local, 300 keys | 52 ms | 107 ms |
| 434 of 488 segments in a directory, two runs of 100 keys | 60 and 74 ms | 130 and 165 ms |
| The same in SeaweedFS 4.18 on loopback | 60 and 55 ms | 93 and 102 ms |

The median is under the target of 100 ms plus the object store's latency. The p99 is over 100 ms in three of four runs, and also without eviction. By estimate, a fifth to a third of the keys
were in the hot window, or in a segment that an earlier key had loaded. The object store's own latency was not recorded.

| Other measurement | Result |
| --- | --- |
| A store's shards with a hot window of 64 MiB | From 772 to 268 MiB |
| An empty site, from its restart | In sync after 31 s, with 480 segments still to fetch. 11 s were the start of its processes, and 16 s the copy of 215 MB |
| Its 594 MB of segments | 18 s, or 32 MB/s |
| Cold schedules | 330 of 330 passed. One of the next 30 failed (see below), and 240 of 240 passed on the final code |
| 120 of them without the check before a command is proposed or applied | All passed, through reloads of the checkpoint |

**A rebuild still grows with history.** The hot state is 27 bytes a payment, against 74 in these segments, because the key index and the
listings are in it. At 4 billion payments that is about 108 GB by extrapolation, so the target of 60 s is missed. A rebuild would have to
import them as a backlog, as a store does after a skip.

## What the simulator found

- A delta listed a segment that had been evicted or found damaged since its seal, and the leader halted.
- A new leader's void queue met a damaged block outside of applying. The start of a term now always reads the pending families first.
- A site lost both its file and its object of one segment while the other site was down, and the shard had no leader until that returned. This remains.
  The schedules in which each site must serve alone therefore destroy no copy.
