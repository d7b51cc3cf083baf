# Simulators that are not the limit

## Problem

The simulators must take 120,000 authorizations a second for five minutes within 25 µs of CPU each,
keep 36 million transactions for inquiries and settlement, survive a restart, and produce the records
by which the product is judged.

## Options

| Option | Estimate for 36 million | Verdict |
| --- | --- | --- |
| Objects in a map, and a JSON Lines log | Several GB of heap; 8.5 GB of log at the 235 bytes of a printed line | Not built |
| A key-value store | About 11 µs a put, nearly half of the budget | Not built |
| One memory-mapped file of 64-byte rows that are both log and state | 2.3 GB, no heap, no system call | Built |

Only the last was measured. Its index is a fixed table of 4 million chain heads with the chains in the
rows, because rehashing millions of entries would stall an acquirer, and 0.7 s of silence makes it
unreachable. Responses wait in buckets of 5 ms, so that they share socket writes. That coarseness does
not enter the added latency, since the gateway measures the acquirer's time itself.

A settlement could have been a flag on its authorization, which would halve the file. It is a row of its
own, because a flag cannot record that something settled twice, and the checker could then never fail.

## What went wrong

All of these runs were at 120,000/s on the shared 32-core machine at a load average of 30 to 85, so they
show causes and not speeds.

- The first run had 665,000 timeouts. A flight recording showed threads blocked in
  `Random.nextGaussian`: `ThreadLocalRandom` inherits that synchronized method and is one instance for
  all threads. The two-argument form has no lock.
- Each delayed response retained its decoded request and headers. Responses are now encoded at once,
  and marking one as sent no longer takes the acquirer's lock. With these changes together, and a heap
  of 4 GB in place of 1 GB, CPU went from 22 to 28 µs to 15 to 21 µs. They were not measured one by one.
- The next run still had 329,000 timeouts. My guess was page faults on the mapped file waiting for the
  file system's journal. Sampling the loops' kernel state every 50 ms in a third run found no disk wait,
  but 8 s in the run queue for each 20 s of work. That run had no timeout, so it does not rule the guess
  out; the five-minute run on an idle machine had none either.

## Results on an idle machine with 8 cores

`AcquirerBenchmark`, one run each.

| Run | Misses | Connectors, µs | Simulators, µs | Longest send delay |
| --- | --- | --- | --- | --- |
| 120,000/s for 300 s after a 30 s ramp, default G1 | 0 | 16 to 18 | 19 to 22 | 143 ms |
| 120,000/s for 40 s after a 20 s ramp, G1 with a 20 ms goal | 0 | 18 to 22 | 20 to 28 | 145 ms |
| The same with ZGC | 1.9 million | 17 to 19 in the last 18 s | 19 to 22 | 7.4 s; 17 ms in the last 18 s |
| 12,000/s from a cold start, no ramp | 0 | 304 in the 2nd second, 71 in the 10th | 328, then 66 | 188 ms in the 1st second, 42 ms in the 2nd |

- The simulators' cost rose from 19 to about 21 µs as the table filled.
- With the 20 ms goal, G1's young pauses had a median of 24 ms and a maximum of 56 ms in the
  connectors' process. 100,000 calls in flight survive each collection, most with an HTTP/2 stream.
- ZGC removed those delays once it was steady, but the run collapsed for 25 s during the ramp. The
  cause was not diagnosed.
- Listing, uploading, closing and reporting 9.5 million sales at the slowest acquirer, one page at a
  time, took 90 s, while four others did the same.

Not tried: HTTP/2 on Netty's frame reader and writer alone, without its objects for each stream. It
should shorten the pauses, at the price of our own flow control.

## A duplicate that nobody can see

Acquirer `c` deduplicates only completed approvals and has no report. A copy that arrives while the
original is in flight is approved too, and no processor can learn of it, short of one inquiry for each
payment. It never settles, because `c` uses terminal capture. The simulator keeps that behaviour, and a
test shows it. At first `duplicate-requests` delivered the copy to `c` only after the original had completed,
which [hid the case](bugs/bug-6.8-easy-duplicates.md).
