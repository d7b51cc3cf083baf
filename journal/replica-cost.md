# CPU of the four replicas

## Problem

At 120,000 payments/s on 32 cores the four replicas used 96 µs a payment, 55 at site a and 41 at site
b, against a target of 70. Shares of one store's samples in that run:

| Work | Site a | Site b |
| --- | --- | --- |
| Merchant accounts: updates, and their writes at a checkpoint | 13% | 20% |
| The rest of applying entries, with their decoding | 19% | 26% |
| Requests from gateways, two thirds of it the key lookup | 16% | |
| Replication messages, TLS and sockets | 18% | 18% |
| Garbage collection | 16% | 11% |
| RocksDB's threads | 12% | 15% |
| The journal's writer | 3% | 9% |

## Method

On an 8-core virtual machine the whole sandbox saturates before the stores are busy, and a lightly
loaded loop mostly measures its wake-ups. A temporary driver therefore replaced the gateways of a sandbox
with two stores a site, four shards and a 60 ms round trip. It sent 32,000 intents and outcomes a second
straight to the leaders, for 40,000 Zipf-distributed merchants. Figures are the thread times of all four
stores over 20 s, after 45 s of warm-up. They include about 11 µs of compilation and of zero-filling
segments, which a long run does not have, so compare them only with each other.

## Changes

Single runs, in µs a payment. Each row includes those above it.

| Change | Workers, a and b | Journal writers | Collector | All threads |
| --- | --- | --- | --- | --- |
| Before | 45.7, 31.4 | 12.4 | 7.7 | 124.4 |
| An account is one array (the host stole 2% of the time) | 44.0, 27.4 | 12.2 | 2.4 | 117.4 |
| Followers apply in batches, after starting the fsync | 43.6, 26.2 | 12.8 | 2.0 | 113.1 |
| A busy shard sends a remote round every 2.1 ms | 42.5, 24.2 | 11.4 | 2.1 | 108.1 |
| With the [new key index](storage-engine.md), and followers' batches after the acknowledgement (two runs) | 35.3 and 38.9, 21.4 and 25.0 | 8.9 and 10.2 | 1.9 and 2.7 | 90.2 and 104.3 |
| Followers apply every 50 ms, in slices | 37.4, 20.4 | 10.2 | 2.1 | 90.7 |

- **An account was at least nine objects**, and a store caches 320,000 accounts. A payment followed six
  pointers into its account twice, and the collector traced them all. The array holds the funds as rows
  and the listings' tails in their stored encoding, so a checkpoint copies them without building a message.
  Accounts are now flushed in key order. Writing them fell from 4.8% of a follower to 1.2%.
- **A follower applied entries before it started the fsync of the append** that announced their commit,
  so its state machine was on the path of every commit. That row used batches of 256 commands.
- **The remote period is a trade.** It adds 1.1 ms to the median of a payment's two commits, so it starts
  only at 5,000 commands a second in a shard. A period of 4.2 ms saved another 1.4 µs in site b's writers,
  and nothing measurable in the workers.
- **The local period** is a third of the round trip in place of a sixth: 16.8 ms in place of 8.4. In the next run, site
  a's writers fell from 3.05 to 2.07 µs and its workers rose by 2%, while everything at site b rose by 6 to 10%.

The p99 of a payment's two commits was 202 ms before and 140 ms in the last row, both without stolen time. With
4% stolen, the last row's version had 321 ms.

### How followers apply

Whole runs on this host differ by 10% or more. The two standby stores have the same load, so later changes
were compared within one run, one version on each. With the same version on both, they differed by 3%.

| Worker of one standby store, µs a payment | Batches of 128 commands | Alternative |
| --- | --- | --- |
| Everything at each 50 ms tick, about 800 commands a shard | 12.15 | 10.56 |
| The same in eight slices a shard, with a poll of the sockets between them (chosen) | 11.83 | 10.28 |

The first commands after a change of shard are several times as expensive as later ones, presumably because
the shard's busiest accounts, batches and record blocks have left the cache. Slices keep that gain, and hold
the loop for about 100 commands in place of 3,200. A replica that is catching up still applies each range
as it arrives, which limits the leader to its pace.

### Stalls

A checkpoint read all pending intents on the loop, about 8,000 cache misses. It now copies only their references,
and flushes accounts 128 at a time. A timer around every task and frame, at 24,000/s with 5% of the time stolen by
the host, then found no checkpoint step above 3 ms in 20 s. Journal writes of over 3 ms were more frequent than
tasks of over 2 ms: 248 against 98 on an active store. The longest of each took 10 ms.

## What did not help

- **`O_DIRECT` and `O_DSYNC`.** Overwriting a preallocated file every 0.7 ms, two runs each:

  | Write | 3 KB: CPU µs | Median µs | 15 KB: CPU µs | Median µs |
  | --- | --- | --- | --- | --- |
  | Buffered, then `fdatasync` | 87, 84 | 206, 192 | 96, 91 | 191, 207 |
  | `O_DIRECT`, then `fdatasync` | 85, 80 | 185, 176 | 81, 72 | 186, 171 |
  | `O_DIRECT` and `O_DSYNC` | 86, 83 | 182, 185 | 67, 67 | 166, 170 |

  The time goes to the two requests to the device, the write and the flush. 20 µs of latency did not justify
  aligned buffers, a fallback for other file systems, and catch-up reads that miss the page cache.
- **Prefetching.** A first pass over an entry's commands touched each open operation and account, so that
  the cache misses could overlap. Applying fell from 5.2 to 4.2 µs on a follower, and the pass took 1.9 µs.
- **Keeping a pending operation encoded.** Protocol Buffers methods are over half of a follower's applying,
  so the request stayed a byte string, only its scalar fields were kept decoded, and the record was spliced from
  both. In `PaymentShardBenchmark`, two copies of each version side by side, the follower took 4.33 and 4.35 µs
  in place of 4.35, and the leader 8.3 and 8.4 µs in place of 7.4 and 7.5. On the standby it was 10.8 µs in place
  of 10.6. The samples in those methods were probably the first touch of cold memory, which any layout pays.
- **The 0.7 extra entries a payment** that [an earlier count](takeover-gap.md#do-retries-write-to-the-journal)
  found cost nothing at peak. A shard commits its webhook position at most once a second, if it had an event.
  That count had 179 payments over 40 s and 8 shards, which predicts 137 such entries; it found 133.

## The JVM's options

`PaymentShardBenchmark` with a store's options, five processes side by side, µs a payment on the loop:

| Options | Leader | Follower |
| --- | --- | --- |
| No speculation: `PerMethodTrapLimit=0` | 6.42 | 3.87 |
| `PerMethodTrapLimit=1` | 5.61 | 3.59 |
| The JIT's default limits | 5.50 | 3.51 |
| No speculation, and the parallel collector | 5.65 | 3.50 |

With a limit of 0, profiles show capturing lambdas being allocated through a native call. A limit of 1 was
not timed in a takeover, which is what the limit of 0 is for ([takeover-gap.md](takeover-gap.md)).

## The cost of the copy

[Ramps on fresh clusters](throughput.md#the-cost-of-the-copy) varied by more than the differences that they were
to show. On commit 0c18cc0, the same warm processes therefore served every mode under one continuous load.

Site a, one gateway and two stores with four shards, ran on two cores of an 8-core virtual machine, and everything
else on the other six, which were at least 43% idle. `lantern load --rate 26000 --burst-factor 1 --max-unresolved 20500`
acted as a closed loop, and left site a's cores 0 to 4% idle. A temporary switch in the link proxy, the only changed
code, removed its delay. A cycle is eight windows of 10 s in the order 60, 0, 0, 60, 60, 0, 0, 60 ms, then three with
site b killed and retired, then its return. Each window starts 4 s after its switch. Two clusters ran two cycles each.

| Mean payments/s | 60 ms | 0 ms | No standby | 60 ms / 0 ms | 60 ms / no standby |
| --- | --- | --- | --- | --- | --- |
| Cluster 1, cycle 1 | 16,905 | 18,390 | 17,247 | 0.92 | 0.98 |
| Cluster 1, cycle 2 | 18,407 | 18,893 | 18,971 | 0.97 | 0.97 |
| Cluster 2, cycle 1 | 17,002 | 16,160 | 17,309 | 1.05 | 0.98 |
| Cluster 2, cycle 2 | 17,715 | 16,777 | 16,805 | 1.06 | 1.05 |
| Two more windows a cluster, after site b's last return | 14,258 and 18,022 | | | | |
| All windows | 17,234 | 17,555 | 17,583 | 0.98 | 0.98 |

No payment failed or was pending. The method is only partly steadier: single windows range from 12,300 to 21,500/s, and
the ratio to the 0 ms link has a standard error of about 0.03. It also has two biases, in opposite directions. The limit
on open payments caps the 60 ms mode near 20,500/s, and the other two higher. And the saturated site refused more
requests in the other two, 840/s at 0 ms and 740/s without a standby against 260/s, which costs it CPU time.
