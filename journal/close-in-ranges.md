# Pipelined uploads, and reports in ranges

## Problem

The [close of 40 million payments](full-size.md#the-close-and-the-checker) did not finish. By the code, each phase waited for round trips in series:

| Phase | In flight | Lines a second at 260 ms | For 10 million lines |
| --- | --- | --- | --- |
| Upload, also during the day | 4 parts of about 550 lines | 8,000 | 20 minutes |
| List, which a host needs up to three times | 1 page of 2,000 | 7,700 | 22 minutes each |
| Final report | The same | 7,700 | 22 minutes |

The largest acquirer got 9,000 lines a second, so its early upload fell behind. A host's list outlasted the 5 minutes after which a close raises `voids_overdue`, which explains that run's two exceptions.

## Options

| Option | Result |
| --- | --- |
| Larger parts and pages | Not built. 5,000 lines gain a factor of 2.5 for reads and hold a loop for longer. A part's size is fixed by S2 for open batches |
| A fixed, large number of calls in flight | Not built. They share a connection with payments: 64 parts are 4 MB, or 3 s on a link of 10 Mbit/s |
| **A window that grows while its calls do not queue** | **Chosen,** up to 128 parts, 16 during the day, and 32 pages. It shrinks by one for each call that took 100 ms longer than the fastest, and a refused part halves it |
| Guess later cursors | Not built. A cursor is opaque unless the acquirer says otherwise |
| **Ranges, if the first page has `end_cursor`** | **Chosen.** It needs no setting, and any other acquirer is read as before |

A page that overruns its range is discarded, because it would count fees twice.

**Ranges are an assumption about acquirers.** Authorize.net's samples page its unsettled transactions by offset, so random access exists. Nothing shows that a real acquirer takes 32 such calls at once.
All six simulators offer ranges and limit no batch call. An acquirer without them is as slow as before.

A host's close waits about 70 s for late requests. Where the host compares no totals, that time now serves a pass that voids the strays and proves nothing. A large pass that
expects differences asks the shards about every line at once, which saves the second read. These two changes have only simulated tests, and their gain was not measured.

## Figures

Model-run in a sandbox whose batch calls take 200 ms, on 32 cores at a load average of 110 to 160 from other jobs. Each row is one run, so only the order of magnitude counts.
Times are seconds from the drain. The first three rows close copies of one ledger of about 1.4 million payments on processes that had just started. No line had been uploaded early.

| Run | `a`, about 330,000 lines: submitted | Settled |
| --- | --- | --- |
| Before, six acquirers at once | 43.5 | 81.3 |
| After, six at once | About 27 | About 34 |
| After, three at once | 8.9 | 12.1 |
| After, three at once, warm processes, after a takeover. `lantern verify` passed | 6.4 | 9.6 |

The upload's gain shows in the first column, and that of the ranges in the difference between the two: 38 s became 3 to 7 s. In the last run, host `d` read its list of 199,000 lines and was submitted in 3.3 s.
The second row is slow probably because four uploads scanned every record on four store loops that had a fraction of a core each.

In the third run, a gateway's loops used about 3 µs for each line that they sent or read, and a store's about 2 µs for each record that they scanned, compilation excluded.
Every terminal-capture acquirer scans all records, at 40% of a loop. So the shards' scans are expected to be the next limit of an upload, and one gateway loop that of a read, at about 300,000 lines a second.

## What remains

- No batch of over 340,000 lines was run here, so the target of 30 million in 2 minutes is not shown. A host that compares no totals cannot meet it: 70 s of waiting and 100 s of list.
- What a close at this rate adds to the latency of payments was not measured.
- A final report that differs from the ledger is read again for each million lines of the differing shards.
- The scans for duplicates and for operations in doubt stay serial, and start at the list's beginning after a takeover. No close relies on them.
