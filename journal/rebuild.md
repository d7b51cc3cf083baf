# Rebuilding a large replica

## Problem

Rebuilds had been measured only up to 2.4 GB, on one machine. A review at the sizes that the manual recommends found
five faults:

| Fault | Evidence |
| --- | --- |
| A replica answered no heartbeat while it installed. After 600 ms the leader trimmed the journal that it needed. | With a 700 ms installation, a simulated store finished 17 transfers in 10 minutes and never joined. Installing 333 million keys took 941 ms. |
| One chunk of 768 KiB was in flight, with pauses | About 7.5 MiB/s at a 60 ms round trip, by reading: two hours for 58 GB |
| A transfer belonged to one leader's term and to both processes | By reading |
| A returning store received every snapshot beside its old databases, halted on a full disk and began again | By reading |
| EIO was not corruption | With a preloaded library that fails one sector, the store halted at each start |

The simulator had shown none of them, because its snapshots took 5 ms.

## Rows or files

| Option | Verdict |
| --- | --- |
| Rows in a larger window | Not built. The receiver compresses, compacts and merges everything again. Resuming needs the same RocksDB snapshot, which does not survive a restart of the source, or digests of key ranges for the tables that change. |
| Files, from a checkpoint that the source keeps across restarts | Not built. It adds durable state at the source, and gives nothing if the journal is trimmed meanwhile. |
| Files identified by their content, pulled by the receiver | Chosen. Every interruption has one remedy: ask for a checkpoint, and keep the files that it shares with what is on disk. |

Rows had been chosen so that corruption cannot spread. The receiver now verifies every block of a file before it gives
the file its name, and asks the source to verify its own copy after a failure. A fingerprint covers a file's last 4 KiB,
which hold a table's unique id or a run's filter checksum. Names alone would not do: a disk that was rolled back reuses them.

A checkpoint holds only committed entries, so any store may send one in any term. That lets a store copy from its own
site, and from a follower. Rows remain for backups and for release 0.1.0. With real processes of both releases and
300,000 payments, each release installed the other's rows; that run had no load.

## Who keeps the journal

The receiver could store the journal itself during the copy, but it would have to give up its old log first, which R4 may
need. Instead it sends a lease to every store of the shard, so that a new leader has the entries too.

## Timeouts

| Timeout | Before | Now |
| --- | --- | --- |
| The leader keeps the journal for a silent follower | 600 ms | The lease: 10 minutes, also while it catches up. An installing replica answers heartbeats. |
| A silent transfer is abandoned | 10 s | 30 s plus the time to copy the bytes again, doubling with each source. Rows: 120 s. |
| Retransmission | Each second | A range only after a later one arrived; one probe at growing intervals, which a source that is still reading ignores. Rows: doubling. |
| The receiver's own disk and installation | 600 ms, in effect | None |
| A candidate counts as stalled | Its follower's chunks counted | Its follower's ranges and installation count |
| A store counts as rebuilding | 3 s after its last chunk | Also for as long as a download is open |

## The window

TCP would fill the link's queue, which commits share. The window therefore follows the shortest round trip of each round,
less the time spent at the source. In `TransferWindowTest`, a fixed increment let the queue reach 20.2 ms in the worst case.
Scaling the increment by the remaining headroom gave 6 to 16 ms, at 99% of the link.

On real machines some transfers within a site ran at 15 MB/s, on a host that withheld 19% of the CPU time. A round there
had two responses, so any delay looked like a queue. Rounds now last 25 ms, and ranges are sized by the rate. That change
was not measured by itself. The next slow transfer, 35 MB/s, looked like the same fault but was not: plain TCP gave 34 MB/s
between those two machines.

## Runs on separate machines

AMD EPYC virtual machines joined by tunnels: in each site six 4-core stores, an 8-core gateway and HAProxy; three witnesses
and one log replica; 12,000 payments/s from 40,000 merchants. The ledger was generated in four minutes by running the leader of
`PaymentShardBenchmark` for 25 million payments in each of 12 shards, and keeping its directory in the preferred leader's
store. The cluster then copied the other 36 replicas itself. Restarts were SIGKILL, so a power loss during a transfer is
tested only in the simulator and with a damaged file. No response to the 29 million payments was invalid. The ledger was not exported, checked or settled.

| Run | Copy | Live p99 of the median second |
| --- | --- | --- |
| No rebuild | | 205 to 212 ms; 102 to 111 ms with one site, since the log replica is nearer |
| A store | 16.7 GB in 112 s | 208 ms, worst second 386 ms |
| A site, first attempt | 102 GB in about 468 s, 87% of the link | 114 ms, then **320 ms** for the last two minutes |
| A store on a disk of 86 MB/s, interrupted three times | 83 MB/s | 199 ms until the takeover |
| A site, second attempt | 106 GB in 460 s, 91% | 100 ms, rising to 208 ms as it joined; worst second 264 ms |

In the first attempt a store joined the sets of its finished shards after 16 s. Each later shard then applied 2 MiB of
journal at a time, on a loop that commits waited for. Two changes went in together, so neither gain is known alone: a
store joins after its last rebuild, and it applies a backlog in slices. The first costs little, since a replica outside
the set follows the journal anyway, and a set that lacks a member takes it at once.

## Tests that changed

- `SlowSnapshotInstallTest` counts exports instead of chunk transfers, and has a 90 s installation too.
- `SnapshotTransferTest` keeps its assertions, and runs on a cluster whose format is not current.
- The simulator allowed 90 s for redundancy to return. Retiring a store of 128 shards moves one replica at a time, and a
  join alone takes a second. From four shards on, the wait now continues while each 90 s moves a replica.

## Not done

- Both replicas of a wiped site cross the link. Copying the second from the first would halve the site's time without a standby.
- A transfer cannot continue from another source, because replicas have different files.
- Transfers that share a link are not equally fast, so early estimates of the remaining time can be off by a factor of several.
- Rows reserve no disk space.
- A full disk during a rebuild was tested with a model of the free space, not on a real file system.
