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
