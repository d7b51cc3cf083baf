# Backup and restore

## Problem

Replication does not survive the loss of every disk. A restore must replay the journal after a
snapshot, and must never let the cluster void an approval that the archive missed.

## Options

These were compared by reasoning. Only the last was built.

| Option | Why not, or why |
| --- | --- |
| Copy a store's directory: RocksDB hard links and closed journal segments | A segment mixes all shards of one store and holds entries that never committed. The archive would have to follow every shard move and takeover, and would tie restores to one placement. |
| An archiver that is a member of the in-sync set | No gap, but a slow backup disk would stall payments or be ejected. It is a third log replica with unlimited retention. |
| An archiver that holds back journal trimming | A dead archiver would fill the stores' disks. |
| **Pull committed entries and snapshots by shard over the admin port** | The stores know nothing of the archiver. It reuses the replicas' snapshot and read paths, so the hook in replication is one small class. The cost is a gap of about a second. |

## Decisions

- **Every restore sets the hold.** An asynchronous archive cannot tell a quiet last second from a
  lost one. `rebuild-witnesses` already created that state, so a restore ends with that command.
- **The restore does not apply entries.** It writes them as the store's journal, and the store
  replays them as after a crash. Applying them offline needed a second assembly of the state
  machines, which could have differed from the real one.
- **Entries and snapshots are independent streams.** The first design fetched a snapshot and then
  the entries after it. At 50 MiB/s a large snapshot takes minutes, during which the stores can trim
  those entries. Now entries always flow, and a break in them only makes a snapshot due.
- **Entries come from the leader.** A follower that is cut off reports that it has nothing new, and
  the archive would look current.

## Found on the way

- The JDK's HTTP client has no timeout for a response body, so a paused store would have stopped a
  shard's archiving for good. Every admin response now has an idle timeout.
- Replaying a long journal applies minutes of traffic in one 10 s checkpoint period, all of it held
  on the heap. Checkpoints now also start at 32 MiB.

## Restores after a skip and after an erasure

Each ran once on a sandbox with two shards, model-run, and ended with every disk erased, a restore and `ledger check --full`.

| Before the loss | Result |
| --- | --- |
| The standby skipped a tail in a takeover. The archiver was paused during the tail's last part | All 11,119 payments kept their outcome, the gap was empty, and 23 of 23 sampled keys were still in use |
| The same, and then a new snapshot from the site that had skipped | The same for 7,471 payments and 15 keys |
| A customer was redacted, and the deadline of 56 s passed | The data stayed redacted. `erasure check` passed on every node and the archive, before and a minute after |

The second run printed `epoch 0` for a cluster in epoch 2, because no entry followed the snapshot. An operator chooses the next epoch by that line, so it now says `unknown`.

## Where a small restore's time goes

One run with about 120 records, on 32 cores with a load average near 130, and with the steps in sequence:

| From | Until | Seconds |
| --- | --- | --- |
| The disks are erased | `backup restore` and `rebuild-witnesses` have run | 9.9 |
| | Five commands have started the nodes, and the witnesses listen | 29.8 |
| | A witness leads | 1.6 |
| | Every shard has adopted its log and serves | 1.4 |
| | Every acquirer is searched | 8.5 |

So 3 s of the 43 until the shards serve are the protocol's, and the rest is nearly all the start of JVMs, at 3.5 to 5.5 s for a node. `BackupIT` has the same steps within its 30 s.
No timer of the product was found to shorten, and a class data archive [was measured before](start-up.md) and rejected. Nothing was changed.
Two attempts to time `BackupIT` itself on that machine failed before the restore, because the starved link proxy ran out of descriptors.

## Not done

Restores were tested with thousands of payments, and not timed at scale. There is no restore to a
point in time.
