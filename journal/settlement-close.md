# Closing, reading and rebuilding a large ledger beside live payments

## Problem

A day of 10 million payments must settle in under 2 minutes, and neither a close, an export, an audit
nor a rebuild may push live p99 out of its target of 145 ms. The first close of that size was correct,
but took 144 s and raised p99 from 154 to 280 ms.

## Method

Most runs used an 8-core virtual machine with one gateway and two stores a site, 12 shards and lags at a
tenth. One ledger of 10.1 million payments was loaded once and copied for each run. The machine cannot
show the target: 1,000 payments/s already take two thirds of its CPU time, and p99 without any other work
varied from 142 to 199 ms between runs. Each row is one run, so only large differences count. One run on
32 cores gave the figures in [earlier-figures.md](earlier-figures.md#settlement-listings-and-rebuilds).
"p99" is the median of each second's p99, and "worst" their maximum.

## The close

| Version, each with the changes above it | Live rate | Close | p99 before | p99 | Worst |
| --- | --- | --- | --- | --- | --- |
| Start: two shards at a time, every listed line looked up, pages of 1,000 | 2,500/s | 265 s | 165 | 192 | 430 |
| Digests in reconciliation, the bulk queue, all shards at once, pages of 2,500 | 2,500/s | 180 s | 199 | 204 | 624 |
| Lookups collected over pages, four shards at a time, pages of 2,000, two loops a store | 1,000/s | 145 s | 153 | 175 | 251 |
| Eight batch pages for each request | 1,000/s | 164 s | 162 | 186 | 342 |
| Shards in a scattered order | 1,000/s | 152 s | 146 | 209 | 352 |
| The same on 32 cores, with real lags | 12,000/s | 98 s | 155 | 147 | 180 |

The 144 s above came from an earlier run whose setup was not recorded.

- **Reconciliation by digest.** Looking up each listed line read a block of 32 records for a few of them,
  and was the largest single item in a store's profile. The shards already keep a digest of each batch for
  the final match. A capture is listed under its authorization's reference, so its shard says which batch
  holds it. A second digest without captures would have changed the stored format. A differing digest
  costs one more pass over the list. The first version repeated all lookups in that pass, and so sent one
  void twice, which a test caught.
- **The bulk queue.** The old limit was at the gateway: each acquirer kept two requests outstanding,
  whatever they cost and whatever else ran. The store now measures its own time, and gives all scans 40%
  of a loop in slices of 1 ms. Only that share was tried.
- **Collecting lookups.** With the queue, each page's few lookups waited behind 24 scan requests. Collecting
  1,000 of them, with fewer scans, took the host-capture acquirers from 55 and 66 s to about 30 s.

Two wrong guesses concerned the 100 s that the upload still took. I took it for round trips, and returned
eight pages for each request. Then I blamed the order, since shards 1 to 4 share a store, and scattered
it, which gave about 85 s. Neither shortened the close. The likelier cause, which I did not isolate, is the
queue working as designed: it counts elapsed time, so on a machine without spare CPU time it slows down.
Both changes stay because the run on 32 cores had them; their own gain there is unknown.

Not built: each of the four terminal-capture acquirers scans every record, 40 million in all. One shared
scan would help only when they close together, and real cutoffs are hours apart. Larger parts would save
calls, but a gateway that is upgraded during a close must produce the same parts.

After the last 8-core run, the simulators had 9,783,751 settlement records with no transaction twice,
which is the ledger's count, and no close found a difference.

One more close ran with heaps of 384 MB at the gateway and 512 MB at the stores, and took 133 s. The
gateway's live objects were 37 MB before it, 39 MB in the middle and 37 MB afterwards.

## Export and audit

| On 8 cores | Live rate | Takes | p99 without | p99 | Worst |
| --- | --- | --- | --- | --- | --- |
| Export, 12 pages at once | 2,500/s | 71 s | 163 | 218 | 310 |
| Export through the bulk queue | 1,000/s | 61 s | 159 | 165 | 402 |
| Audit, 500 records every 5 ms | 2,500/s | 233 s | 163 | 196 | 410 |
| Audit, 32 KiB every 2 ms, without building a string for each posting | 1,000/s | 227 s | 150 | 166 | 310 |

The live rates differ, so these pairs overstate the gain. On 32 cores the export added 4 ms and the audit
nothing. The audit keeps its own timer, because the queue may drop work and no client would repeat it.

## List pages

A page after the first took two round trips between the sites, since finding the cursor's object waited
for a replication round of its own, although a comment said that it did not. A cursor needs only fields
that never change. This was found by reading, and the old time was not measured.

Pages are now limited to 512 KiB of stored objects. Each shard gets a share in proportion to its entries,
and the merged page ends before the first entry that a shard left out.

## Rebuild and rejoin

On 8 cores, with the standby confined to three of them, at 1,000 payments/s:

| Version | Until fully replicated | p99 | While the shards join |
| --- | --- | --- | --- |
| A store joins after 1 s within 100 ms; one chunk a tick | 101 s | 154 | 17 s of up to 958 ms |
| Pauses between chunks; a transfer survives 10 s of silence | 98 s | 179 | 17 s of up to 1,122 ms |
| No shard joins while the store receives any snapshot | 96 s | 150 | At most 218 ms |

- The old rule admitted a store that was within 250 ms at a single tick. Requiring a second of prompt
  acknowledgements made no measurable difference by itself on this machine: the worst second after a heal was
  285 and 173 ms before, and 234 and 190 ms after.
- The cause of the spikes was that the first shards joined while the same store was still writing the others.
  The store now reports that. It delays a shard by at most 16 s, because one damaged shard must not cost the
  others their redundancy for the length of its transfer.
- In the first run one shard's transfer restarted four times, because 600 ms of silence abandoned it. On a
  larger ledger it might never have finished. No transfer restarted afterwards.
- The pauses did not lower p99 here. They stay as the only bound on a rebuild that adapts to the stores.
- The last run had 4 s of up to 915 ms when the standby's processes had just started and no shard had joined.
  The cause is unknown; all nodes share one disk.

The run on 32 cores preceded the last row's change. Its worst second, 266 ms, was when the shards joined.

## Settlement under faults

Simulated runs use the real cluster code and a model acquirer; the others use real processes and
`lantern verify`. All are judged from the acquirers' records.

| Case | In the test suite | Run once, with real processes on 8 cores |
| --- | --- | --- |
| A gateway resumes after the void of its intents | `BatchCloseTest`, all six acquirers; `StrayAuthorizationIT` | |
| Held requests arrive before, during and after reconciliation | The same two, all six; the second also without age limits | |
| Duplicated requests at `e` and `f` | The same two | |
| The site stops during a close, and submits later | `BatchCloseTest`, every 45 ms of a close, at `b` and `e`; once at all six | Three kills and three pauses during closes at 500/s: 198,556 approvals, each settled once |
| 10,000 in doubt when the drain margin starts | `BatchCloseTest`, all at `d`, `e` or `f`; once at all six | Over 14,790 in doubt at 900/s, and site a killed 6 s later: every batch closed at least 180 s before the cutoff, and 375,921 approvals each settled once |
| Inquiries and voids refused for over 10 minutes | `ResolutionTest`, all six | 11 minutes at 200/s: 844 payments failed, the last after 486 s, and all 796 strays were voided |

Acquirer `f` cannot answer 10,000 inquiries within its margin, so it meets the cutoff by voiding.
The real closes were interrupted only in their draining stage; the simulation covers the later steps.

A first attempt at the drain margin injected its faults too late, so about 16,000 payments fell into doubt
after the margin had begun. It shared its machine with another cluster. `lantern verify` passed, but 1.6
million requests were refused and the longest outage was "at most 31 s", at the edge of the promise.
