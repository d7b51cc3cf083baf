# Copying a tail, and telling slow from dead

## Problem

A stale site could not take over at 72 shards. In the sandbox, with 600,000 missed payments, 12 shards served
again after 9 s, and 72 had not after 60 s. Three faults combined:

- All shards share one journal, and each read its whole span for itself: 72 shards read the tail 72 times.
- A result that took over 400 ms was discarded, and the request was repeated under a new id.
- The repeats queued at the log replica without a bound, so every later result was late too.

## Reading

| Option | Assessment |
| --- | --- |
| An offset in memory for each entry | 2 GB for a tail at its quota, and random reads once the tail exceeds the page cache. Not built. |
| Rewrite closed segments sorted by shard | Proportional for any readers, but it rewrites durable data, and its fsyncs compete with commits. Not built. |
| One fetch for all of a store's shards | Ties the elections together, needs a new protocol, and does nothing for followers or for applying after a restart. Not built. |
| A cache of verified blocks alone | Readers further apart than the cache never meet, so the cost returns to shards times tail. Not built alone. |
| That cache, with waiting reads served lowest block first | Readers that trail catch up and then share the scan. Chosen. One block in four goes to the oldest read, so that none starves. |

A read spans at most half a segment. That bounds what all shards together have in flight to 16 MiB, which is a
link's buffer; 512 KiB for each of 128 shards would have overflowed it. The index has one extent for each shard and
2 MiB block, an eighth of what it had.

Without read-ahead the disk was idle during each round trip: 12 shards took 1.59 times the time of reading the tail
in the test below. With it they meet the limit of 1.5.

## Fetching

A longer or adaptive timeout would still discard some reply. A request now has none. A retry is a probe, which the
source answers from memory. Links keep order, so "not reading" without a result proves a loss, and only then is the
request repeated. Release 0.1.0 ignores the probe flag and answers with data, which is accepted.

## The other timeouts

| Timeout | How slow looked dead | Now |
| --- | --- | --- |
| A candidate's 1.3 s | Its result queued behind other shards' on a slow link, or its read behind others on a slow disk | Blocks read at the source, or entries copied by any candidate of the store, count as progress |
| A disk stall of 0.8 s | One 16 MiB frame on a slow disk | 0.1 s is allowed for each megabyte. An ordinary frame gains a few milliseconds. |
| A worker loop's 0.8 s | Its tick waited behind a backlog of results to apply | It reports between them |
| A leader's 1.3 s | It waited for slow log replicas, as its successor would | 15 s while a log replica answers or none is steady |
| Joining within 250 ms of the leader | A log replica that was always later could never join, so a new term never started | The lag is waived when there is no other second location |
| The witnesses' election, 250 to 450 ms | With slower writes, each attempt was abandoned for a new term and a new write | The timer waits for the write, and a late vote counts |
| Seals, every 50 ms | Each queued a reply behind a slow fsync | One reply for each fsync |
| Journal recovery | It has no timeout | Unchanged. A failed read is now damage, and nothing beyond a segment's frames is read, so a bad sector there cannot halt a node at every catch-up. |

Needless new terms and the join rule together explain why a site with [saturated log replicas](scale-out.md) did not recover:
the first replaced working leaders, and the second kept their successors from starting. `SlowLogReplicaTest` fails in
all eight cases with both changes removed.

Wrong guess: pausing the witnesses' timer would be enough. A witness that was still writing its promise told its rival
the new term, the rival promised it without voting, and the livelock remained.

## Tests that changed

- The reproduction, `TailFetchTimeoutTest`, advanced its clock by measured CPU time and allowed 45 s. It now charges
  for each byte read, so it is deterministic, and requires at most 1.1 reads of the tail, no entry sent twice, and 1.5 times
  the disk's time, for 12 to 128 shards.
- The witnesses' tests allow 3 s for a new cluster again. `e3c0b13` had made it 4 s, when leaders began to wait for a store
  that had been healthy for 1.5 s. That wait is now skipped when all of a shard's stores in the site are healthy.

The simulator's new speeds and shard counts found no further fault in 9,000 schedules. Its data is small and it allows
105 s for redundancy, so it checks that slowness is safe; the tests above check that it is quick.

## On separate machines

The 19 machines of [separate-machines.md](separate-machines.md), with 6-core log replicas, 72 shards and 12,000 payments/s. Site b
lost power. Ten minutes later it was started, as site a was cut off, lost power and was erased. The tail was 1.6 GB, for 7.3
million payments. One run each; times are seconds from the loss of site a.

| | Block cache of 64 MiB | `cd3b3f0` |
| --- | --- | --- |
| Site b's stores open their ports. About 9 s is heap pre-touch on memory that the host had reclaimed. | 12 to 15 | 11 to 13 |
| Epoch 2 starts | 17 | 16 |
| Stores that got shards | 2 | 3 |
| First approvals | 33 | 32 |
| Every shard has a leader, each in its first term | 48 | 43 |
| Last refusal | 70 | 70 |

The floor is 6.6 s: the three stores downloading the same segments from the two log replicas over plain HTTP, from an empty page
cache. The copy took 27.6 s from the start of the epoch, which is **4.2 times the floor and misses the target of 1.5**. Refusals
also outlast the 30 s that the brief allows for a takeover, and `lantern verify` reports that. Its other checks passed: before settlement in the first
run, and after it in the second, with 8,088,065 approvals that each settled once.

In the first run the slowest store was not yet steady and got no shard, so the others' loops were the limit, at about 12 µs
for each payment that they applied. An epoch with a tail now uses every healthy store, and the cache is an eighth of the heap. That gained
only 3 s, because the limit moved to the log replicas' reading thread. Each read the tail exactly once (1.64 and 1.61 GB), but took 27
and 23 s of CPU time, nearly two thirds of it in the kernel, with about 250,000 page faults as its heap grew. The larger cache may
thus cost as much as it saves on such machines; the two changes were not measured apart.

Not tried: reusing the cache's buffers, and forwarding entries without parsing them. Applying
2.4 million payments on a store's two loops would still take about 14 s, or twice the floor. After the leaders start, their followers
in the site catch up on the same cores that serve 400,000 waiting payments, which probably accounts for much of the remaining 27 s.

## Second attempt

Three changes were made (`01aea1f`, `b7fb569`). **Neither target is met.**

- A log replica's heap is resident, like a store's.
- A candidate requests the next range before it applies the last one. It already applied while copying, but in turns with the link.
- While a site is absent, a follower applies a backlog in slices, as it does after a snapshot, and answers heartbeats meanwhile.

The machines had the sizes above, except that the witnesses shared one and site a's load balancer had 2 cores. The code was
`f2e0628` with the changes. The conditions were easier in two ways: processes were killed, so page caches survived, and extra load
shortened the outage. From shortly before the fault the rate was 12,000/s. One run each; times are seconds from the loss of site a.

| | Resident heap only | All three |
| --- | --- | --- |
| Tail | 1.5 GB, in 270 s at 27,000/s | 1.1 GB, in 3 minutes at 30,000/s |
| Epoch 2 starts | 16 | 16 |
| Shards of the three stores | 48, 1, 24 | 48, 25, 0 |
| The lighter store leads its shards | 39 | 27 |
| Every shard has a leader | 43 | 36 |
| Last refusal | 71 | 48 |
| Busier log replica's reading thread: CPU time, of it in the kernel, page faults | 10.2 s, 2.0 s, 4,200 | 6.0 s, 1.4 s, 1,600 |
| Followers that needed a snapshot | 37 | 13 |

The tails differ, so 71 and 48 are no measure of a gain. The load generator found no invalid response and left nothing unresolved.
The planned run of all three changes at full size, ending in `lantern verify`, was not made for lack of time.

| Change | Gain by itself |
| --- | --- |
| Resident heap | The reading thread fell from 27 s of CPU time to 10 s, and is no longer the limit. The takeover was no shorter, because only two stores copied. |
| Requesting before applying | None shown. The store with 48 shards took 18 s for each GB of tail in both runs, with its loops about 80% busy. A store with half of that took 10 s instead of 14 s, but on another machine. |
| Slices | Not isolated. From the last leader to the last refusal took 12 s instead of 28 s, but 290,000 payments waited instead of 470,000. In the run without slices the witnesses also replaced leaders twice, for missing reports and a stall. |

Where the 48 s went:

| Seconds | Work |
| --- | --- |
| 9 | Heap pre-touch, on memory that the host had reclaimed |
| 7 | The rest of the start, and the wait for a stable standby |
| 19 | Copying and applying. The loops share 4 cores with the JIT compiler, which takes up to 1.4 of them, and with the collector. |
| 12 | Serving the waiting payments |

Wrong guess: that the log replicas were all that kept the copy from the 14 s of applying. Two other faults matter as much, and both remain.

- **Shards are spread unevenly.** In the first column, one store left the in-sync sets a moment before the others, so it lacked the base and could
  not be a candidate. It was idle during the copy. In the second, one store started about 10 s late. Either way, another store applied two thirds of the tail.
- **Followers need snapshots.** A store keeps 512 MiB of journal beyond need, and a copied tail pushes older entries out. A follower
  that lacks the base by a few entries then needs a snapshot. By reading, so does one that holds the base, if it answers only after the term
  is installed or is silent for 600 ms. The snapshots here were about 10 MB; in production each is a whole replica. Payments do not wait for them, but
  the shard has one copy in the site meanwhile.

With two loops on each of three stores, applying alone exceeds 1.5 times the download. Meeting that target needs more loops or
cheaper applying, and meeting 30 s also needs a shorter start.

## Retaining the tail, and spreading it

| Fault | Change |
| --- | --- |
| The new term moves the base to the end of the tail, so the leader trimmed the tail before a late follower had answered | The leader keeps what a follower in its site lacks from before the term, through 10 s of silence |
| The copied tail displaced the entries before the base, which a store that left the set earlier needs | A store trims nothing while its site is absent. That costs at most the 512 MiB that it held anyway |
| A store that was SUSPECT when the epoch started got only the shards that no other store hosts | Every candidate that has not failed gets its share |
| Without one store, each other store got its extra shards on one of its two loops: 24 and 12 | Shards are balanced over loops: 18 each |

The first change was written alone, with a unit test. It is not enough: even of two stores that die in the same instant, one can have acknowledged
an entry less, leave the set first, and so lack the base. `TailRetentionTest` has a case for each of the first two changes. The 10 s are not longer because a retained tail counts
against the quota, so a dead follower would prolong the refusals after a tail that had reached it.

The placement was not the cause of the 48 shards on one store: it gives 36 and 36 when a store is missing. That the second store was SUSPECT is
inferred from the counts, and reproduced only with the witnesses' model. A store that starts after the epoch still gets nothing to copy.

The sandbox had 8 cores, 72 shards, two loops on each store, the light JVM and 1,000 payments/s. One store of site b was killed 4 s before the others.
48,000 payments with 20 kB of metadata made a tail of 1 GB, which is cheaper to apply than as many bytes of ordinary payments. Then site a was killed and site b started.

| Seconds from the loss of site a | Before | After | After, at a later commit |
| --- | --- | --- | --- |
| Epoch 2 starts | 14.3 | 12.1 | 9.7 |
| Every shard has a leader | 21.4 | 16.1 | 11.1 |
| Every shard has both copies in the site | 31.3 | 22.7 | 15.3 |
| Snapshots | 32 | 0 | 0 |
| Payment shards of the three stores | 36, 36, 0 | 36, 36, 0 | 36, 36, 0 |
| Failed payments | 867 | 45 | 47 |

These are single runs on a shared machine, so only the snapshots are a measure of the changes. The takeover of 7 million payments was not repeated,
and its refusals of 48 to 70 s stand. About 810 of the 867 had arrived during the gap. By reading, their intents were retransmitted to a cold leader just before the
send deadline, and committed after it. The third run has the gateway's fix for that.

## Second scans and queued reads

All times are from the simulator, one run each.

| Fault | Change | Takeover |
| --- | --- | --- |
| A candidate's request replaced a follower's, and the log replica discarded the finished read and repeated it. Each repeat restarted the shared scan | A finished read is sent if it is a prefix of the newest request | 23.75 s to 14.5 s |
| A stall of 0.9 s moved the candidates to the other log replica. They stayed there although the first one answered first | A fetcher continues with the sender of the result | 14.5 s to 12 s |
| The entries after a shard's last delta had left memory. Their read queued behind the downloads, which waited for the new leaders' writes | Log replicas keep these entries in memory, up to 64 MiB | Over 99 s to 10.25 s |

The first two rows are the second case of `copiesATailThatTakesSecondsInOneTerm`. With the first change alone, seeds 1 to 4 took 10.75 to 15.5 s;
the longest had a log replica that needs nearly that long for one scan. After the third change, ten tails of 150 kB to 1.2 MB took 7 to 19.75 s.

A log replica's background thread still serves downloads and reads of entries in arrival order. Priorities were not tried.
