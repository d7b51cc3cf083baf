# Review of sealed segments

A model-run review of [sealed segments](sealed-segments.md) and of the same day's changes to the journal, apply and the stores' warm-up, by a
reviewer that had written none of them. It read the code behind each promise, and then tried each suspicion in the simulator or on real processes.

## What broke

| Finding | Evidence | State |
| --- | --- | --- |
| The loss of one log replica after a skip lost approvals | Simulator, with either log replica | Fixed. [The window](tail-independent-takeover.md) was closed later |
| A log replica with a damaged list deleted all its segments | Simulator | Fixed |
| The takeover still grows with the tail | Simulator | [Redesigned](tail-independent-takeover.md) |
| A store that starts after its leader has skipped needs a rebuild | Simulator | Fixed |
| One damaged block halts a store and discards its whole replica, although each peer has the same file | Real processes. The case of every replica is from reading | Known issue |
| A gateway or leader of 0.3.0 ignores `ledger export --from` and `--to` | Reading | Known issue |
| The load generator counts the loser of its own simultaneous confirmations as a failed checkout | 1,586 in one run with `--checkout-share 0.1 --lifecycle-share 0.2`, at an even rate | Open. It affects only such benchmarks |

### Lost approvals

1. The standby is absent. One log replica is down for 40 s, returns, copies the journal and is in sync again.
2. A leader offers only its last 8 deltas, so that log replica never gets the segments of those 40 s.
3. The active site is destroyed. The stale site skips with the other log replica's delta, and leads.
4. The base moves to the start of the new leader's log, and both log replicas trim their journals.
5. The other log replica's disk is lost before the segments are fetched. No copy of their records remains.

The log replicas now send each other their lists of segments every 2 s, and copy what they lack. One with a damaged list rebuilds it from
its intact segment files. Both cases of `SegmentRedundancyTest` failed before that.

A window remains between a log replica's return and the end of that copy. Offering a delta only after every log replica has confirmed its
segments would close it. That was not built: a delta grows every 2 s, so its newest version is often unconfirmed when a site is lost, and a dead
log replica would send every takeover back to the journal. It needs confirmed earlier versions of the delta.

## What held

Both runs used real processes with 2 shards, so that segments were sealed, on a machine whose load was 2 to 4 times its cores. Their timings say nothing.

| Run | Result |
| --- | --- |
| 2,000 payments a second, with retries, captures, refunds, two-step payments and saved cards. Site b was down for about 60 s, and then site a was killed and erased | Every store of site b skipped, and the leaders served before they had their segments. `verify`: 20 passed, 0 failed, 2 not exercised, over 191,044 approvals |
| Then the rebuild of site a, the close, `ledger check`, a backup, and a restore of every node from it | All succeeded, with 18 segments. The exports before and after the restore were identical |
| A cluster of 0.3.0, upgraded in three groups of nodes under 1,000 payments a second | It sealed the old records. Each of the 10 segments had the same bytes on all four replicas. `verify`: 13 passed, 0 failed, 9 not exercised |
| Then a segment deleted on one stopped store, one truncated on another, and 4 bytes overwritten on a running one | The first was fetched, and the other two replicas were rebuilt. The export was unchanged |

Reading alone found no fault in these:

- A key lookup that meets a missing segment throws before any change, and a run without its filter searches its blocks.
- A segment is durable before a checkpoint deletes its records, and a delta takes effect only with its checkpoint.
- The warm-up has its own storage engine, journals and in-memory network, and no acquirer client.
- Shared fsyncs, deferred standby stores and the filter of invalid keys change no quorum and no fence.

Not tried: a power loss or a second takeover on real processes during the fetch (`StaleScheduleTest` has both in the simulator), and the
heap that a delta of the maximum size needs, since its installation buffers all of it.

## Changed tests

| Test | Verdict |
| --- | --- |
| `takesOverWithin30SecondsWhateverTheLengthOfTheTail` | Its seed, tail, disk speed and limit are unchanged, and small segments are a fair scaling. But it tries one length. At 1, 2, 4 and 8 times that, the term was installed after 6.8, 14.5, 18.3 and 33.3 s |
| `TailRetentionTest` | Unchanged, but its two older cases use full-size segments, and do not show what a skip does |
| `LeaderWarmUpTest` | Weaker: over half of the retries must be replays, where all had to be. It checks the warm-up's coverage, and no promise |
| `LostDecisionTest` | As strict. Its model acquirer no longer declines the one payment at random |
| `KeyIndexTest`, `SealedSegmentsTest`, `BackgroundApplierTest`, `FetchNode`, `TestLoop`, `TestSettlement` | As strict. They follow changed signatures |
