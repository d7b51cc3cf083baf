# Separate machines

The sandbox shares one kernel, one page cache and one clock, and SIGKILL there does not test fsync.
These runs used 19 virtual machines joined by tunnels, installed from the archive by
[deployment.md](../docs/deployment.md), with the shipped HAProxy files.

| Location | Machines (AMD EPYC cores) | Round trip |
| --- | --- | --- |
| Sites a and b, each | HAProxy (3), 2 gateways (8, 4 workers), 3 stores (4, 2 workers) | 60 ms between them |
| Third | 3 witnesses (2), 2 log replicas (3, 2 workers) | 30 ms to each site |
| Outside | Acquirer simulators (8); load generator and global HAProxy (8) | About 2 ms |

The tunnels use the machines' own cores, and processor speed varies between machines by up to a factor
of 2. Every run had 12 shards, 40,000 merchants and 12,000 payments/s. The simulators' lags were scaled
by 0.1, and their rate limits were not scaled. A power loss kills the processes without closing their
connections, and drops every write that was not fsynced. The machines do not run systemd, so a shell
loop ran the unit's command as the `lantern` user and restarted it after 1 s. The fault logs for
`lantern verify` were derived from 100 ms UDP heartbeats between the machines.

## A few direct clients blocked a takeover

When the active site's load balancer died, the witnesses' probes failed, but the epoch stayed. The
generator's probes still reached the gateways directly, and any arriving request counted as proof that
merchants could reach the site. A monitoring script would do the same in production.

The rule exists so that an overloaded site that answers probes late keeps the epoch. It now yields
when ten times as many requests arrive at the standby, with counts that decay over 500 ms: the global
load balancer has then given up on the active site. `TakeoverTest` covers both sides of the ratio.

## Baseline

The guide worked as written, apart from systemd. Importing 40,000 merchants took 10 s. The first
minute after a 30 s ramp had no refusal, with added latency p50 160 ms, p99 247 ms and maximum 420 ms,
while the JIT compilers were still at work. Gateways used about 30% of their cores and stores 60%.

## Run 1: power loss

500 s, 6.0 million payments, 2% of them with a later capture, cancellation or refund. *Recovered* is
the time from the fault until p50 is below 400 ms again and refusals have ended. Meanwhile merchants
keep submitting, so 70,000 to 150,000 payments wait for a cluster that starts with cold JVMs. The
processes were started 2 s after a loss of everything.

| Power loss on | First approval after | Recovered after |
| --- | --- | --- |
| Everything | 11 s | 27 s |
| Everything | 12 s | 28 s |
| Everything, 2 s after a cut between the sites that lasted 38 s longer | 11 s | 27 s |
| The active site, silently | 2 s | 18 s |
| One store of the active site | No interruption; p99 931 ms for one second | |
| One gateway of the active site | No interruption | 8 s, but 550 refusals/s remained |
| One witness; one log replica | Not visible | |
| The active site's load balancer | 2 s | 12 s |
| Everything | 11 s | 26 s |

`lantern verify` passed all 15 checks that the run exercised: 6,743,356 approvals, each settled once,
and 21,924 stray authorizations, all voided. 6,104 payments failed. Settlement of 7.1 million payments
took 166 s, the checker 101 s, and `lantern ledger check` about 3 minutes. Safety held; three things
were wrong with recovery.

### HAProxy closed every connection to a busy site

In most recoveries the generator reported 35,000 to 135,000 unanswered requests in one second, up to
four times in a row. The global HAProxy had marked the serving site down with `Layer6 timeout, check
duration: 501ms`, and closed all its connections. Every request in flight then came back as a retry,
which slowed the next health check.

The file said `timeout check 1s`, but that starts after the TLS handshake. For the connection and the
handshake HAProxy allows the lesser of `timeout connect` and `inter`, which was 500 ms. The sandbox's
edge has other timeouts, and the test with the real HAProxy has no load, so neither showed it.

| Option | Verdict |
| --- | --- |
| Check only TCP | Never closes the connections to frozen gateways behind a live load balancer |
| Close connections only if the other site is ready | The right rule, but HAProxy cannot express it |
| Three failed checks of 1 s, and `tcp-ut 1500ms` | Chosen. A dead site is still left after 1.5 s, by the missing TCP acknowledgements. Frozen gateways take up to 4.5 s instead of 1.7 s. |

`GlobalLoadBalancerIT` fails with the old file.

### The guide's rolling restart could stop payments

It said to wait for `fully_replicated` between nodes. That stays true while a gateway, a witness or a
log replica is down, and `systemctl restart` returns when the process has been executed. A script that
followed the guide would have stopped both gateways, or two witnesses, together. This was found by
reading, while writing that script. `lantern status --wait-healthy` now waits for every node.

### Connections never return to a restarted gateway

After a gateway's power loss, all 60 HTTP/2 connections moved to the other gateway and stayed there.
That gateway's four loops were saturated, and it answered 429 to 550 requests/s (4,000/s in run 2)
until the next fault, while the restarted one was idle. A TCP load balancer places only new connections.

## Run 2: a stale site takes over

215 s, 2.6 million payments, with the new HAProxy file. Site b was cut off from site a and from both
log replicas for 15 s, so that it could not copy the tail. Then site a was isolated, lost power and had
its data directories erased, while b regained the log replicas.

| Event | Result |
| --- | --- |
| The cut | No refusal; p99 978 ms for one second |
| Site a destroyed | Epoch 2 after 1 s. Site b copied about 180,000 payments' entries. First approval after 4 s, recovered after 12 s. HAProxy closed no connection to b. |
| Site a restarted with empty disks | Standby in sync after 20 s, fully replicated after 30 s, at about 1.5 million payments |
| Power loss on one gateway | HAProxy closed no other connection; p50 was normal after 12 s |
| Power loss on everything, 3 s before the load ended | First approval after 9 s |

`lantern verify` passed the 14 checks that the run exercised: 2,660,690 approvals, each settled once.
8,720 payments failed, about 5,000 of them in the 6 s after the takeover.

## Run 3: rolling restart

A second set of machines, with 4-core gateways in the standby site. All 15 nodes got SIGTERM in turn,
each after `lantern status --wait-healthy` had succeeded, which took 14 to 25 s for the active site's
nodes. Of 3,961,794 payments none failed, none was pending, no request went unanswered, the epoch
stayed, and `lantern verify` passed.

But 275,068 requests were refused and retried, in two periods of 7 s and 22 s. After both gateways had
restarted, one of them had every connection. In the second period it served 8,500 payments/s at 35%
of its cores, and then suddenly 34,000/s. The first guess was a stuck admission limit. The likelier
cause is the page faults of a heap that grows under load, which [scale-out.md](scale-out.md) isolated
at the same time.

## Run 4: 30 minutes of random faults

Commit f1d7452 with the new HAProxy file, so with a heap that still grew under
load. The 61 faults were drawn with seeds 1, 2 and 3, one for each 10 minutes, from three lists. The
first list hit the third location too often, so the others had more site faults and shorter gaps. A
fault began 8 to 37 s after the last had ended, often before its recovery was complete.

| Fault | Count |
| --- | --- |
| Power loss on everything; on one machine | 5; 18 |
| SIGKILL on one machine | 3 |
| Pause of a site for 8 s; of one machine for 6 s | 6; 3 |
| Partitions of 8 to 15 s: sites, witnesses, database, acquirers or one machine | 26, of which 8 were one-way |

Of 21,601,266 payments, 11,702 failed (0.054%) and none stayed unresolved. There were 12 takeovers,
each caused by a fault of the active site, and no invalid response. Added latency was p50 159 ms and
p99 13.4 s. No process exited by itself or logged an error, and each store ended with 2.5 GB.

`lantern verify` passed all 16 checks: 20,757,002 approvals, each settled once, and 78,091 stray
authorizations, all voided. A site that was cut off from the witnesses gave its last approval after
1,497 ms, and the longest pending time was 219 s. Settlement took about 6 minutes. The checker took
333 s and 12 GB of temporary files. It bounded the longest outage at 31 s without a violation, which is
at its limit. That is probably an artefact: payments in flight at the last power loss were submitted
just before it, so they count against the fault 29 s earlier. The heartbeats could not tell a fully
isolated site from a paused one, so fencing was checked only for cuts of the witnesses alone.

| Observation | Figure |
| --- | --- |
| Power loss on everything | First approval after 10 to 12 s, recovered after 20 to 25 s. The amount of data made no difference. |
| Active site isolated or cut off from the witnesses | Epoch changed within 2 s. Recovered after 4 to 10 s, sooner with JVMs that had run for minutes. |
| Active site paused behind its live load balancer | First approval after 4 s, when HAProxy closed the connections; recovered after 8 to 15 s |
| One active gateway paused | Half the payments waited 5 s, until the generator's PING timed out |
| Cut between the sites, or standby paused | No refusal; p99 about 1 s for one second |

The paused gateway misses the 1.5 s that the sandbox's edge achieves. HAProxy can close a server's
connections when its check fails, but not only when the check times out, and a gateway that is shutting
down refuses checks while it finishes payments. The guide now tells merchants to use a timeout.

After two of the takeovers, and after a store's return, about 500 requests/s were refused for up to a
minute at normal latency. The cause was not isolated; uneven connections are the likely one.

## Run 5: 30 minutes without a fault

Commit 73ea984, with resident heaps, on the machines of run 3. All 21,601,877 payments were served, with
no refusal, no pending response and no takeover. Added latency was p50 149.9 ms, p99 233.9 ms, p99.9
292.5 ms and at most 509.5 ms, against a floor of 120 ms. Each response was checked; the ledger was not.
The p99 misses the 145 ms target. When sampled in run 3, three of these machines were losing 10 to 29%
of their time to the host.

A first attempt got only 401s. The script had imported the merchants before any gateway ran, because
`jq -e` succeeds on empty input, and then used the keys of the failed import.

## Run 6: rolling upgrade

Run 5's cluster, with its 22 million payments, went from 73ea984 to f54443f one node at a time, in under
5 minutes. All 3,600,503 payments were served, with no refusal, no pending response and no takeover.
Added latency was p50 155 ms, p99 505 ms and at most 1,137 ms; each restart of an active store cost one
slow second. Each response was checked; the ledger was not.

Run 3's refusals did not return, although one gateway again ended with 63 of the 64 connections. The two
builds differ in more than the resident heap, so this does not isolate the cause. A saturated gateway now
also closes connections so that they move, but this one was not saturated, and that remains untested on
separate machines.
