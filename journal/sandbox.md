# The sandbox and the real-process fault tests

Figures are single runs on an 8-core virtual machine that held the whole cluster, at 200 to 500
payments a second with `--light-jvm`. They show behaviour and are not benchmark results.

## Cutting links without root

`tc` and network namespaces need privileges, so links go through a TCP proxy. It must know both ends
of a connection. One port for each pair of nodes needs over 4,000 ports at 32 stores a site. Instead
each node connects from its own loopback address, and one port for each destination is enough.

A TCP proxy cannot drop bytes from a TLS stream and carry on. A cut therefore holds them and delivers
them at the heal, which is also what retransmission does. That would make `cut-acquirers` the same as
`--deliver-on-heal`, so there the bytes are discarded and the connection is closed at the heal. The
close is queued like data; otherwise killing a node behind a cut would tell its peers at once.

The edge shares the proxy's process. As a second process it would copy every merchant byte twice,
because `cut-ingress` has to apply behind it.

One-byte echo on an idle link, round trip in ms:

| Path | min | p50 | p99 |
| --- | --- | --- | --- |
| No proxy | 0.07 | 0.15 | 0.72 |
| Proxy, no delay | 0.14 | 0.26 | 1.05 |
| 30 ms each way, Netty's default timers | 60.8 | 62.3 | 64.2 |
| 30 ms each way, `epollWaitThreshold=0` (chosen) | 61.0 | 61.8 | 62.7 |

So an idle link is about 0.9 ms a direction longer than configured, with about 0.5 ms of jitter. A
plain 30 ms sleep overshoots by 0.25 ms on that machine, and the proxy's timer grid adds 0.1 ms on
average. The rest is unexplained, and a busy link was not measured. The error makes Lantern look
slower, never faster.

## Disk and clock faults

| Option | Problem |
| --- | --- |
| `prlimit --fsize` for a full disk | Also stops the log, and gives EFBIG |
| Stopping the journal thread with ptrace | Needs to be the node's ancestor, and can block a safepoint, which is a pause and not a hung disk |
| FUSE, device mapper | Root |
| **A preloaded library of 80 lines** | Chosen. Needs a C compiler, so it is opt-in |

It leaves `gettimeofday` alone, so RocksDB's timed waits keep the true clock while the JVM sees the
wrong one. It cannot drop unsynced writes: power loss needs real machines.

## What the tests found

- **Requests lost to a new leader.** After a hung disk the leader was replaced in 1.2 s, but payments
  waited up to 1.93 s, against a limit of 1.645 s. Gateways retransmit when the view shows the new
  in-sync set, about 30 ms before the leader has applied its first entry and registered its handlers.
  Those requests were dropped and waited out the 700 ms retry delay. The leader now defers them. No
  safety check could see this.

  | Longest added latency, ms | Before | After |
  | --- | --- | --- |
  | Store killed | 910 | 862 |
  | Store paused | 1,589 | 968 |
  | Store cut off | 1,397 | 892 |
  | Cut inbound | 1,028 | 1,050 |
  | Cut outbound | 1,461 | 1,105 |
  | Disk hung | 1,931 | 1,244 |
  | Disk full | 1,562 | 978 |

- **The edge broke graceful shutdown.** A stopping gateway closes its port and then finishes its
  requests. The edge took the refused check for a failure and closed the connections: 262 unanswered
  requests in one rolling restart. Now only a check that times out closes them.
- **The edge's timeout was too long.** 1 s, plus the 100 ms period and a client's first backoff of up
  to 500 ms, exceeds the 1.5 s allowed for a lost gateway. With 750 ms the worst payment had 1,375 ms added.
- **Two mistakes in the tests.** The witness reports a restarted gateway as healthy before it is
  ready, so the next gateway was stopped too early. And one fault's last payments were still in flight
  when the next fault began, which looked like a delay of 9.9 s.

When a site's stores rejoined the in-sync sets, p99 of live payments rose from about 90 ms to about
500 ms for 3 s. [settlement-close.md](settlement-close.md#rebuild-and-rejoin) follows that up.

## Sharing a machine

A cluster is 17 JVMs. A demo used about 700 CPU-seconds with the optimizing compiler and about 380
without, although at 500 and 300 payments a second on a busy machine. Hence `--light-jvm` below 16
cores; with it the demo passes on 4 cores in 96 s. Fault tests that ran at a load average above 100 on
32 cores failed their latency limits, as admission control shed load. They need about 8 cores each.
