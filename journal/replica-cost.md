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

- **An account was at least nine objects**, and a store caches 320,000 accounts. A payment followed six
  pointers into its account twice, and the collector traced them all. The array holds the funds as rows
  and the listings' tails in their stored encoding, so a checkpoint copies them without building a message.
  Accounts are now flushed in key order. Writing them fell from 4.8% of a follower to 1.2%.
- **A follower applied entries before it started the fsync of the append** that announced their commit,
  so its state machine was on the path of every commit. The run used batches of 256 commands. The product
  uses 128, because a store that also leads receives the appends of several shards at the same moment.
- **The remote period is a trade.** It adds 1.1 ms to the median of a payment's two commits, so it starts
  only at 5,000 commands a second in a shard. A period of 4.2 ms saved another 1.4 µs in site b's writers,
  and nothing measurable in the workers.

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
- **The 0.7 extra entries a payment** that [an earlier count](takeover-gap.md#do-retries-write-to-the-journal)
  found cost nothing at peak. A shard commits its webhook position at most once a second, if it had an event.
  That count had 179 payments over 40 s and 8 shards, which predicts 137 such entries; it found 133.
