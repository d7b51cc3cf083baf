# What a payment writes

## Problem

A replica may spend 250 bytes and about 12 µs on a payment. An earlier measurement put one random
RocksDB put, with compaction, at 11 µs. The plain design has five: the intent, the outcome, the key, the
merchant's list entry and the merchant's balance. That design was ruled out by this arithmetic and was
not built.

## What was built

| Need | Choice | Writes for each payment |
| --- | --- | --- |
| Intent | Memory and the checkpoint image; the journal makes it durable | 0 |
| Outcome | One record when final, under its sequence number | 1, sequential |
| Key | 8-byte hash to sequence number; the record holds the key. Only the leader looks keys up, and its command names the free slot. | 1, random and small |
| Lists | Delta-encoded pages whose newest one lives in the merchant's cached account | 2/64 |
| Balance | In the same account, written once for each checkpoint | Up to 1 for a rare merchant, near 0 for a busy one |
| Postings | Derived from the record | 0 |
| Event order | Pages of 1,024 sequence numbers | 1/1,024 |

Options that were considered and not built:

- **Back-pointers for lists.** Each record names the merchant's previous one. It costs no write, but a
  cursor from one shard is only a time in the others, and finding it means walking from the head. It
  also cannot page forward.
- **One list for each merchant, filtered by type.** A rare type would scan a busy merchant's whole
  history. One listing for each event type, merged on reading, costs the same to write.
- **Moving every merchant's funds when a batch settles.** That is up to 40,000 writes a shard in one
  command. Funds are kept by batch instead, and merged when the account next sees a new batch.

## Measurements

`PaymentShardBenchmark`, three runs each on 8 otherwise idle virtual CPUs, µs for each payment:

| Rate of the shard | Follower's loop | Leader's loop | Other threads, each replica | Disk |
| --- | --- | --- | --- | --- |
| 10,000/s | 4.45, 4.85, 4.95 | 8.88, 9.62, 9.85 | 8.37, 8.43, 8.64 | 171 to 172 bytes |
| 1,000/s | 5.99, 6.18, 6.02 | 11.24, 11.85, 11.42 | 14.38, 14.87, 15.14 | 175 to 176 bytes |

The size target is met. The CPU target is missed: 13.3 µs on a follower and 18 µs on the leader at the
headline rate, or 58 µs for four replicas before the journal and the network. In one sample of thread
times on an overloaded machine, the other threads' share was about half RocksDB, a third garbage
collection and the rest compilation. A lower rate costs more for each payment, presumably because fewer payments share each
checkpoint's account writes and flushes.

The following were measured while other work overloaded the machine, so only large differences count.

| Change | Before | After |
| --- | --- | --- |
| Lists return entries first, and the gateway reads only the records that survive the merge | 13.6 ms a page on each shard's loop | 2.3 ms (0.7 ms when idle) |
| A merchant's funds in parallel arrays, in place of a list of objects | 6.11 µs on the follower's loop | 6.00 µs: no measurable gain |

The second was a wrong guess. `addFunds` led the profile with 8% of the samples, which looked like
pointer chasing inside the account; more likely it is the first touch of an account that is not in the
CPU cache.

[Later work](replica-cost.md) put each account in one array, and tried a hand-written record encoder. Not tried: a
longer checkpoint period.
