# Earlier figures

These runs were once the manual's figures. [Performance](../docs/performance.md) has the current ones. Except in the
first and the last section, and unless a figure names a later commit, they are of 0.1.0 or before, without edges and with all merchants
on a few shared HTTP/2 connections.

## Merchants' own connections

30 virtual machines (AMD EPYC) joined by tunnels, at commit f1f6bd6 with an RSA-2048 certificate. Each site has two gateways and
three stores. Twelve edges of two workers share six 8-core machines, 30 ms by round trip from both sites, which are 60 ms apart.
Eight machines run `lantern load` for 40,000 merchants with their own HTTP/1.1 pools, which never retry or resume a TLS session.
The load is 12,000 payments/s, and the acquirers have their real lags and limits. Each run has 30 s of warm-up, 10 s before the
fault and 12 s after it, and then waits for every call. The runs follow each other on one cluster, 80 s apart.

Without a fault, the added latency is 176 ms at p50 and 281 ms at p99 over a floor of 150 ms, on 58,000 connections (commit 49ba7a5).
Each figure below is one run's. An error is a failed connect, a reset, a timeout, a 429 or a 5xx.

| Fault at the active site | Errors (target 0) | Gap (target 2 s; worst 3 s) | Longest wait in the gap (target 4 s) | Voided payments |
| --- | --- | --- | --- | --- |
| Lost without a reset, three runs | 0, 0, 0 | 1.8, 1.7, 1.8 s | 2.7, 2.7, 2.7 s | 1,158, 1,063, 1,200 |
| Frozen | 0 | 1.7 s | 2.6 s | 1,155 |
| Partitioned | 0 | 1.7 s | 2.8 s | 290 |
| Stores cut off | 0 | 1.9 s | 2.8 s | 1,035 |
| Witnesses cut off | 0 | 1.8 s | 1.8 s | 0 |
| Acquirers cut off | 0 | 2.4 s | 2.9 s | 1,319 |
| One gateway killed; frozen | 0; 0 | 0.3 s; 0.3 s | 1.1 s; 1.2 s | 557; 435 |
| `lantern switchover` | 0 | 10.2 s from the command's start, of which about 3 s without approvals | 2.9 s | 0 |
| Lost, with 12,000 retries/s | 0 | 2.4 s | 3.9 s | 1,354 |
| Lost, with 36,000 retries/s, two runs | **612, 840** | **Not recovered during the storm** | **80 s** | 1,202, 1,002 |

- **The targets are missed at 36,000 retries/s.** A held request occupies its connection, so every new payment and retry needs a
  handshake. These edges complete 18,000 a second, and the connections reach 163,000. No ingress that was
  [compared](ingress-alternatives.md) recovered either. An ECDSA certificate or more edges may; neither is measured.
- **A voided payment gets 402 `authorization_voided`.** It was in doubt, and its acquirer had no approval to report.
- **After a site loss about 1,300 calls end with 202,** because their payment is still in doubt after 60 s.
- **An edge that is killed breaks only its own connections:** 1,269 errors with one of twelve, and no failed payment (commit 49ba7a5).
- **Stripe's Java, Node and Python SDKs,** with retries off, made 23,100 calls to a sandbox across most of these faults and a
  rolling restart. None got a reset, a timeout or a 5xx, and 50 got that 402.
- After all 14 runs, `settlement close` and `lantern verify` passed the 9 checks that they exercised, on 6.5 million approvals.
  The load had no captures or refunds, and the verifier had no fault log.
- Throughput through the edges is not measured above 12,000 payments/s.

## Throughput and latency

`bin/lantern bench throughput` on one 32-core virtual machine (AMD EPYC) that holds both sites and all
stand-ins, with TLS, fsync, two replicas a site and 40,000 merchants. Every response was checked, and
none was invalid. Each cell lists one figure for each run.

| Payments/s | Measured for | Added p50 ms | p99 ms | p99.9 ms | Refused requests |
| --- | --- | --- | --- | --- | --- |
| 12,000 | 30 s | 128, 127, 127 | 135, 132, 132 | 139, 135, 135 | 0 |
| 60,000 | 60 s | 132 | 142 | 155 | 0 |
| **75,000** | 60 s | 133 | **144** | 164 | 0 |
| 90,000 | 60 s | 136 | 285 | 476 | 0.05% |
| 120,000 | 60 s | 145, 144 | 494, 634 | 807, 897 | 0.11%, 0.16% |
| 120,000 | 120 s, on a host shared with other work | 168 | 323 | 471 | 0 |
| 120,000 | 300 s | 148 | 627 | 1,042 | 0.12% |

The round trip is 60 ms. Every refused request was served on a retry. Above 12,000/s the acquirers' recovery limits
grow with the rate, the warm-up is 60 to 100 s, and the command has [the options for 120,000/s](../docs/benchmarks.md#throughput).

- **The target of 120,000/s with a p99 of 145 ms is missed.** The highest rate that met that p99 is 75,000/s, in one
  run. Above it, the tail comes and goes: at 120,000/s single seconds had a p99 between 157 and 1,089 ms
  ([journal](throughput.md#the-final-commit-at-high-rates)).
- **At 12,000/s,** p50 is 7 to 8 ms above the floor (target 5, missed), p99 12 to 15 ms (target 15) and p99.9 15 to 19 ms
  (target 40). These runs had a quiet host. One that withholds CPU time can double p99.
- **The synchronous copy costs little throughput.** With the active site saturating two cores of its own on an
  8-core virtual machine, [capacity](replica-cost.md#the-cost-of-the-copy) is 17,200/s. That is 0.98 of the
  capacity without a standby (target 0.85), and 0.98 of that with a 0 ms link (target 0.95). Four alternations gave
  0.97 to 1.05 and 0.92 to 1.06, so the second margin is within the noise.

| CPU µs a payment | Gateways | Stores a | Stores b | Third location | Proxy and edge | Simulators | Generator | Total |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| At 60,000/s | 100 | 71 | 45 | 6 | 30 | 17 | 25 | 295 |
| At 120,000/s, for 300 s | 70 | 47 | 34 | 3 | 14 | 12 | 19 | 199 |

At 12,000/s the total is about 1,200 µs, nearly all of it the cost of waking threads, which falls as they stay busy. The four
replicas use 81 µs at 120,000/s, or 75 in the shorter runs, and so miss the target of 70.

### Roofline

| Resource | Limit | Use |
| --- | --- | --- |
| CPU | 32 cores allow 267 µs a payment at 120,000/s | 199 µs, so about 160,000/s with no idle time |
| Latency | Two round trips: 120 ms | Add two fsyncs of 0.2 to 1.6 ms, and about 30 wake-ups of 0.2 ms |
| Disk | About 1,000 MiB/s | 579 bytes written a payment a replica: 265 MiB/s |

### Against PostgreSQL

PostgreSQL 18.6 with a synchronous standby, on a machine of the same type with the same round trip. It does only the
database work: two commits a payment, in batches, with no HTTP, TLS or acquirer, 3 to 6 million payments
stored, and no huge pages reserved. The ranges are of three 5 s intervals.

| Load | Payments/s | p50 ms | p99 ms | CPU µs a payment, two copies |
| --- | --- | --- | --- | --- |
| 12,000/s in batches of 60 | 12,000 | 128 to 129 | 148 to 154 | 64 to 73 |
| Closed loop, batches of 500: first run | 94,000 to 122,000 | 263 to 304 | 372 to 883 | 73 to 80 |
| The same, directly afterwards | 41,000 to 51,000 | 527 to 645 | 1,216 to 1,307 | 111 to 123 |

## Takeover

![Approvals, other responses and added latency around the loss of the active site](../docs/images/takeover.svg)

`bin/lantern bench takeover --fault FAULT` on a 32-core virtual machine (AMD EPYC) that runs both sites and the
load: 12,000 new payments/s and 36,000 retries/s, with a 60 ms round trip. The targets are a gap of 3 s, and a p99
of 170 ms for new payments in the rest of the storm. In the picture, the latency just before the fault is that of
the payments that it left in doubt.

| Fault | Gap | Storm p50 | Storm p99 |
| --- | --- | --- | --- |
| `kill` | 1.8 s | 75 ms | 101 ms |
| `kill`, every acquirer at 2 s | 1.7 s | 75 ms | 110 ms |
| `pause` | 1.7 s | 75 ms | 123 ms |
| `cut-witness` | 1.7 s | 134 ms | 160 ms |
| `cut-database`, three runs | 2.6, 2.2, 2.3 s | 87, 79, 76 ms | 165, 163, 133 ms |
| `cut-acquirers` | 2.1 s | 133 ms | 164 ms |

Each figure is one run with the whole 30 s storm. p50 is lower where the log replicas, which are nearer, replace
the old site. Six more runs of `cut-acquirers` and `cut-database` had gaps of 1.8 to 2.6 s. Their storm lasted 9 s, so
the first seconds weigh more, and p99 was 200 to 274 ms.

- **Payments submitted during the gap wait for about 3 s**, and up to 6.3 s, because newer ones go first.
- **The gap needs spare CPU time.** Both sites and the load use 26 of the 32 cores for two seconds. On a host that withheld
  over 200 s of CPU time in a run, the gap was 3.0 to 4.7 s, and once [over 12 s](takeover-gap.md#third-round-the-partly-dead-site).

| Measure | Target | Result |
| --- | --- | --- |
| Last of 11,680 payments in doubt resolved, after `kill` | 1.2 x the floor | 115 s, 0.93 x the [floor](../docs/benchmarks.md#takeover) of 124 s |
| The same with every acquirer at 2 s: 24,701 payments | 1.2 x the floor | 130 s, 0.95 x the floor of 137 s |
| Resolved within 5 s of `cut-database`, three runs | 99% | All of about 10,600, within 2.4 s and without an inquiry |
| Resolved within 5 s of `cut-witness` | | All 2,038, within 2.9 s |
| Approved by the acquirer and then voided | Under 1% | 0.00% |
| Inquiries refused for their rate | Under 1% | 0.00% |
| Authorizations caused by retries | 0 | 0 |
| Journal writes caused by retries | 0 | [None measurable](takeover-gap.md#do-retries-write-to-the-journal): 2.72 entries a payment with 349,000 retries, and 2.74 without |
| False takeovers in 30 minutes | 0 | 0 [at peak](#separate-machines), and 0 [at twice the capacity](#overload) |
| `lantern switchover` at 12,000/s | No error | None in 179,465 payments; at most 2.8 s of added latency |

## Overload

[Gateway](../docs/request-path.md#overload) describes the mechanisms. The sandbox ran on an 8-core virtual machine (AMD EPYC),
with one gateway and one store a site, 4 shards and 40,000 merchants. One merchant sends the excess, and every
refusal is retried. A CPU quota makes one worker thread the bottleneck:

```sh
g=/sys/fs/cgroup/cpu/lantern; mkdir $g     # cgroup v1; THREAD is the id of the node's worker-1
echo 10000 > $g/cpu.cfs_period_us; echo 1400 > $g/cpu.cfs_quota_us; echo THREAD > $g/tasks
bin/lantern load --dir D --connections 40 --rate 12000 --max-unresolved 13000   # capacity: a closed loop
bin/lantern load --dir D --connections 40 --rate 15000 --flash-sale-share 0.75 --warm-up 8
```

Capacity and overload alternated three times. Each figure is one run's, over 12 s; goodput is the rate of
`lantern_gateway_added_latency_seconds_count`. Small merchants are those from rank 1,000 in `lantern history print`.

| Bottleneck | Capacity/s | Load | Goodput | Small: refused | Small: added p50 ms | p99 ms |
| --- | --- | --- | --- | --- | --- | --- |
| Store, 14% of a core | 6,018, 6,025, 5,830 | 2.5 x | 115%, 100%, 110% | 0 | 684, 723, 657 | 1,032, 1,397, 1,487 |
| | | 3.8 x | 108% | 0 | 1,117 | 2,208 |
| | | 2.5 x, from all merchants | 92% | 3.7% | 808 | 6,831 |
| Gateway, 40% of a core | 4,628, 4,869, 4,801 | 2.2 x | 104%, 99%, 105% | 0 | 242, 245, 232 | 361, 344, 344 |
| | | 3.3 x | 95% | 0 | 242 | 407 |

In the gateway's rows the heavy merchant has 40 of the 60 connections to itself, and capacity is measured with the
rate limit disabled. No run had a takeover or a failed payment. `lantern verify --before-settlement` passed after one
drained overload of each kind. The limits:

- **Small merchants are served, but later:** about 130 ms without overload. A saturated store needs a queue for its
  batches, and a payment passes it twice.
- **A saturated gateway delays every merchant on the heavy one's connections**, by over 11 s at p50 at 2.2 x.
- **Capacity depends on the load.** Minutes earlier, the same store served 7,300 to 8,200/s when offered 9,140/s; its
  goodput at 2.5 x is 78 to 90% of their mean. On 10 connections the gateway served 5,300 to 5,900/s.
- **A disk as the bottleneck has [no valid measurement](admission-control.md#still-open).**

A killed store at 8,000/s, a standby store paused for 1.5 s at 12,000/s, and the generator's bursts caused no refusal.

| 30 minutes at twice the closed loop's rate | Capacity/s | Goodput/s; worst minute | Other merchants: refused | Added p50, p99 | Takeovers or leader changes |
| --- | --- | --- | --- | --- | --- |
| The whole gateway on half a core | 5,663 | 5,346; 4,911 | 0 | 227 ms, 1.0 s | 0 |
| The whole active store on a quarter of a core | 5,543 | 7,813; 6,585 | 0.3% | 1.1 s, 3.8 s | 0 |

One merchant sent three quarters of the load on its own connections, kept at most 100,000 payments open, and counted
the rest as unsent. The closed loop understates the store's capacity, so its new payments were 1.4 times its goodput,
and its requests 3.2 times. No payment failed or was pending, and no response was invalid.

### A slow or dead acquirer

At 9,000/s, for 18 s. No payment at another acquirer was refused or pending.

| Fault | Its traffic | Its payments | The others' added p99 |
| --- | --- | --- | --- |
| `acquirer a down` | From 2,200/s to none | None pending | 151 ms; 143 ms before |
| `acquirer f slow --min-ms 1500 --max-ms 4000` | From 700/s to 1/s after 3 s | 794 pending, each answered after its 3 s timeout | 266 ms for `a`; 184 ms before |

With `drop-responses` at all six and 11,000/s, each acquirer's traffic fell at its
[in-flight cap](../docs/acquirers.md) to about the rate at which its limits resolve payments: 15/s for `f` and
27/s for `e`. The rest was refused.

## Settlement, listings and rebuilds

One run on a 32-core virtual machine (AMD EPYC): 12 shards, 40,000 merchants, a 60 ms round trip and the
acquirers' real visibility lags. The ledger held 10 million payments at the close and 13 million at the
rebuild. Merchants sent 12,000 payments/s throughout, and none was refused or left pending.

```sh
bin/lantern dev up --dir D --merchants 40000 --acquirer-limit-scale 5 --direct-links true
bin/lantern load --dir D --rate 50000 --warm-up 70 --duration 150 --lifecycle-share 0.02
bin/lantern load --dir D --rate 12000 --duration 600 &   # prints each second's p99
bin/lantern settlement close --dir D                     # and so on for each row
```

| Activity | Takes | Live p99, median second | Worst second |
| --- | --- | --- | --- |
| Before the close, right after the load of 50,000/s | | 155 ms | 173 ms |
| `settlement close` of all six acquirers | 98 s | 147 ms | 180 ms |
| List requests only | | 142 ms | 162 ms |
| `ledger export` of 11.9 million payments | 53 s | 146 ms | 175 ms |
| `ledger check`, its first minute | | 141 ms | 158 ms |
| `heal` after 8 s of `cut-sites`, until fully replicated | 3 s | 141 ms | 169 ms |
| `restart b` after `kill b`, until fully replicated | 17 s | 118 ms | 199 ms |

- 73 s of the close is the [wait for late requests](../docs/settlement.md#closing-a-batch) at acquirer `e`. The
  largest batch, a quarter of the day at `a`, settled after 72 s.
- In the last two rows the standby ran
  on ten cores of its own. While it is absent, commits wait only for the nearer log replicas, so p99 is lower.
- Background work slows down when CPU time is short, but p99 still suffers. With the whole sandbox on 8 cores
  at 1,000 payments/s, the close took 152 s and raised p99 from 146 to 209 ms.

A list page with `limit=100`, measured at the client. Each figure includes the 60 ms round trip, and is the
range of the medians of six requests for each filter:

| Endpoint | Filters | Largest merchant, a quarter of all | Smallest, about 25 payments |
| --- | --- | --- | --- |
| `payment_intents` | None, `created`, either cursor, `expand` | 77 to 82 ms | 71 to 73 ms |
| `refunds` | None, `created`, either cursor | 75 to 79 ms | 68 ms |
| `balance_transactions` | The same, and `type` | 74 to 79 ms | 68 to 77 ms |
| `events` | The same, `type` and `types` | 69 to 82 ms | 68 to 74 ms |
| `refunds` of one payment; a payment by its key | | 73 ms; 67 ms | 66 ms; 67 ms |
| `balance`; `webhook_endpoints` | | 70 ms; 65 ms | 69 ms; 66 ms |

The slowest request took 95 ms, except for the first one, which opened the connection and took 133 ms.

A standby store, killed and restarted three times at 1,000 payments/s on the 8-core machine, with a 512 MB heap:

| Ledger | Until fully replicated | Live objects | Anonymous resident memory | Journal | Tables |
| --- | --- | --- | --- | --- | --- |
| About 100,000 payments | 15 to 17 s | 51 MB | 757 MB | 29 MB | 24 MB |
| 10 million | 14 to 18 s | 63 MB | 839 MB | 577 MB, [its bound](../docs/storage.md#formats) | 1,319 MB |

A gateway's live objects grow from 37 to 39 MB while it closes that day.

## Large ledgers and clusters

Single runs on virtual machines (AMD EPYC) joined by tunnels, with a 60 ms round trip between the sites,
deployed as in [deployment](../docs/deployment.md#rehearse-with-simulated-acquirers). The tunnels take about as much
of each machine's CPU as Lantern does, so compare these latencies only with each other. `lantern load`
checked every response, and none was invalid. The acquirers' recovery limits were scaled by 25 and their
lags by 0.1, except in the site loss at 62,000/s. Only that run is of 0.1.0. Scaling and the large ledger are
of commit a5a9c5c, before compactions were staggered. [The journal](scale-out.md) has every run and its commit.

### Scaling

Each store and active gateway had its own 4-core machine, and each generator one of 3 cores. There were 24 shards.
A rate is *clean* if 30 s of it had no refused, pending or failed payment. Latencies are the medians of the generators' figures.

| Stores a site | Active gateways | Highest clean rate | Of linear (target 85%) | p50 | p99 | Next step, which had refusals |
| --- | --- | --- | --- | --- | --- | --- |
| 3 | 2 | 50,000/s | | 208 ms | 620 ms | 55,000/s |
| 6 | 4 | 110,000/s | 110% | 217 ms | 555 ms | 120,000/s |
| 12 | 8 | **180,000/s** | 90% | 201 ms | 442 ms | 200,000/s |

The steps are about 10% apart and the machines differ in speed, so the percentages are no more exact than that. The
12 stores already held 208 million payments. They also served 240,000/s, but only through retries, with a p99 of 2.9 s.
Over 280 s, 180,000/s had 0.08% refusals, and 156,000/s had none in three runs of four. The gateways were the busiest
machines: 73 to 75% at the clean rates, where the hosts throttle them. No generator or simulator used over 56%.

### 300 million payments

The 12-store cluster at 96,000/s, about half its clean rate. Each column lists three runs of 60 s, none of which had a
refused, pending or failed payment.

| | 6 to 25 million stored | 293 to 312 million stored |
| --- | --- | --- |
| Served | 96,000/s | 96,000/s |
| Added latency p50 | 175, 163, 170 ms | 176, 174, 178 ms |
| p99 | 295, 236, 247 ms | 259, 264, 259 ms |
| CPU a payment, active stores | 129, 116, 120 µs | 134, 126, 131 µs |
| The same, standby stores | 87, 88, 95 µs | 98, 97, 96 µs |
| An active store's lowest heap after a collection; resident memory | 120 MB; 4.6 GB | 303 MB; 5.0 GB |

- The median p99 rises by **5%** (target 15%). The highest clean rate was not measured on an empty ledger.
- The heap grows while the merchants' accounts are cached, and stayed at 303 to 308 MB from 210 million payments on.
- A payment takes **131 bytes** a replica, indexes included, or 141 with the retained journal (target 250). The
  generator's keys are about 20 characters long; with UUIDs it is about 170 bytes.
- **A replay of the oldest keys misses the target of 10 ms at p99 on these machines**, as does any replay. The ledger's
  share is about 1 ms:

  | At 312 million payments, after the guests' page caches were dropped | p50 | p99 |
  | --- | --- | --- |
  | 1,000 replays of the oldest keys, at the client, beside up to 12,000 payments/s | 7.4 ms | 21.7 ms |
  | Alternating with them, replays of keys that are in memory | 6.2 ms | 17.2 ms |
  | 2,000 lookups of old keys and their records in a stopped store's replica, without the network | 0.24 ms | 1.1 ms |

  Every replay returned its original response.

### Rebuilds

Six 4-core stores a site, 12 shards and 300 to 330 million payments, so a replica held about 4.3 GB. Merchants sent
12,000 payments/s throughout. Each row is one run. The limits were measured with plain TCP streams and with
`dd bs=2M oflag=dsync`. Live p99 is that of the median second; with every replica in sync it was 205 to 212 ms.

| Wiped | Copied | Rate | Limit | Live p99 |
| --- | --- | --- | --- | --- |
| A site, over a 2 Gbit/s link with a 60 ms round trip | 106 GB in 460 s | 230 MB/s, **91%** | Link: 253 MB/s | 102 ms, as without the site; 208 ms once it joined |
| A store, from its own site | 16.7 GB in 112 s | 202 MB/s until one replica remained, then about 35 MB/s | Disks of this type: 198 to 279 MB/s. The path from the last source: 34 MB/s | 208 ms |
| A store with a capped disk | 17.4 GB in 222 s, with the interruptions below | 83 MB/s, **96%** | Disk: 86 MB/s | 199 ms |

Every replica needed one transfer, and no rebuild caused a refused, pending or failed payment. In the third run, the
receiver was killed and resumed with all 3.3 GB that it had. A source was killed, and its transfer resumed with 1.4 GB.
Then the active site was destroyed, and the transfers continued through the takeover at the same rate.
[The journal](rebuild.md) has the method and the earlier attempts.

### Faults and changes at scale

| Test | Machines in each site | Result |
| --- | --- | --- |
| Site a killed at 62,000/s, where acquirer `f` reaches its [in-flight cap](../docs/request-path.md#routing-to-acquirers) | 4 gateways, 4 stores; 8 cores each | Takeover gap **1.7 s**, without a retry storm. Of 57,620 payments that were pending or in doubt, 4,037 failed, and the last ended after 324 s. `lantern verify` passed 8 checks on 5.5 million approvals. Settlement was not closed, so its promises were not tested. |
| The same with 36,000 retries/s, and settlement | One 32-core machine for everything | Gap 7.4 s. Of 61,095 payments in doubt, the last ended after 345 s, 1.01 x the floor; 5,465 failed. After `settlement close`, `lantern verify` passed all 10 checks that the run exercised, on 4.0 million approvals. |
| 32 stores a site, 64 shards, 400,000 merchants; site a killed at 12,000/s (commit 0b7932a) | Site b: 2 gateways of 8 cores, 32 stores of 3 | Takeover gap **1.8 s** (target 3 s), without a retry storm and with 6-core log replicas. With 2-core ones, which were saturated, it had not recovered after 40 s. Importing the merchants took 56 s. |
| A store added, then another retired, in each site at 24,000/s (commit fefc515) | 2 gateways, 3 or 4 stores; 8 cores each | 17 to 35 s a command, with under 4 million payments stored. No refused, pending or failed payment, p99 256 ms, maximum 806 ms. `lantern verify` passed. |

On earlier commits, the witness state of the 32-store cluster was 16 KB, and after all 24 stores of a 12-store cluster
were killed at 329 million payments, every shard had a leader again after 18 s.

## Stand-ins

Each [stand-in alone](../docs/benchmarks.md#stand-ins-alone), on an 8-core virtual machine (AMD EPYC) that also ran its
counterpart. One run each; CPU time includes the collector.

| Stand-in | Load | CPU | Result |
| --- | --- | --- | --- |
| Load generator | 12,000/s | 63 µs a payment | Adds 0.5 ms at p50 and 1.0 ms at p99 |
| | 120,000/s | 16 µs | Adds 2.0 ms at p50 and 3.7 ms at p99 |
| | 180,000/s for 60 s | 17 to 20 µs | All 10.8 million responses checked. Adds 2.2 ms at p50 and 27 ms at p99 |
| Acquirer simulators | 120,000/s | 13 to 14 µs a payment | Every sale approved in time |
| | 180,000/s for 60 s | 10 to 11 µs | Every sale approved in time. The connectors used 10 µs |
| Link proxy, two loops | 60,000 TCP segments/s on 300 connections | 25 µs a segment | A 30 ms link takes 30.36 ms at p50 and 30.83 ms at p99; a link without delay 0.22 and 0.55 ms |

The proxy's row comes from a synthetic sender that [the journal](stand-in-cost.md) describes. A payment
crosses the proxy ten times outside the acquirer's time, or six times with `--direct-links`. What the generator and
the proxy add is included in every latency on this page that was measured in the sandbox.

## Separate machines

19 AMD EPYC virtual machines joined by tunnels, which use their cores. Each site has HAProxy, two 8-core
gateways and three 4-core stores; the round trip is 60 ms between the sites and 30 ms to the third
location. The load is [the rehearsal's](../docs/deployment.md#rehearse-with-simulated-acquirers), at 12,000/s with
40,000 merchants and acquirer lags scaled by 0.1. A power loss drops every write that was not fsynced.
These are single runs, and processor speed varies between the machines by up to a factor of 2.

| Run | Result |
| --- | --- |
| 30 minutes without a fault | 21.6 million payments, no refusal and no takeover. Added latency p50 150 ms, p99 234 ms, p99.9 293 ms, maximum 510 ms. |
| 30 minutes with 61 random faults: power loss, kills, pauses, partitions and one-way cuts | 21.6 million payments and 12 takeovers; 0.054% failed. `lantern verify` passed all 16 checks after settlement. |
| Rolling upgrade of all 15 nodes, in 5 minutes | No refusal and no failed payment. Added latency p99 505 ms, maximum 1.1 s. |
| Power loss on every machine under 36,000 retries/s, restarted after 2 s, 3 times (`cd3b3f0`) | No approval lost. First approval after 10 to 11 s, the restart's last refusal after **10.4, 11.2 and 11.0 s** (target 15 s), and normal latency after about 20 s. In the first run, the load balancer later sent 36 retries to the standby, which refused them. [Details](start-up.md#power-loss-everywhere-the-last-refusal) |
| Active site isolated | Backlog served after 4 to 10 s |
| Standby cut off for 15 s, then the active site destroyed with its disks | No approval lost. First approval after 4 s; backlog served after 12 s. |
| 72 shards; the standby is down for 10 minutes, and starts as the active site is destroyed (`cd3b3f0`) | No approval lost. The epoch moved after 16 s, the 1.6 GB tail was copied and applied 28 s later, and refusals ended after **70 s**. Downloading the same files takes 6.6 s, so this **misses** the target of 1.5 times that, and the 30 s allowed for a takeover. [Details](tail-reads.md#on-separate-machines) |
| The same with a 1.1 GB tail, written in 3 minutes at 30,000/s, and the changes of `b7fb569`. One run, without `lantern verify` | The epoch moved after 16 s, the tail was applied 19 s later, and refusals ended after **48 s**. **Both targets are still missed.** The stores' loops are now the limit. A follower in the site may need a snapshot afterwards. [Details](tail-reads.md#second-attempt) |

## The manual of release 0.3.0

All runs have TLS, fsync and a 60 ms round trip between the sites. Every commit then waited for all four replicas.

### Merchants' own connections in 0.3.0

Commit f1f6bd6 on 30 virtual machines (AMD EPYC) with an RSA-2048 certificate. Each site has two gateways and three stores.
Twelve edges share 48 cores, 30 ms by round trip from both sites. `lantern load` sends 12,000 payments/s for 40,000 merchants,
whose own HTTP/1.1 pools never retry or resume a TLS session. A run has 30 s of warm-up, 10 s before the fault and 12 s after it.

An error is a failed connect, a reset, a timeout, a 429 or a 5xx. Each figure is one run's.

| Fault at the active site | Errors (target 0) | Gap (target 2 s; worst 3 s) | Longest wait in the gap (target 4 s) |
| --- | --- | --- | --- |
| Lost without a reset | 0, 0, 0 | 1.8, 1.7, 1.8 s | 2.7, 2.7, 2.7 s |
| Frozen; partitioned | 0; 0 | 1.7; 1.7 s | 2.6; 2.8 s |
| Stores; witnesses; acquirers cut off | 0; 0; 0 | 1.9; 1.8; 2.4 s | 2.8; 1.8; 2.9 s |
| One gateway killed; frozen | 0; 0 | 0.3; 0.3 s | 1.1; 1.2 s |
| `lantern switchover` | 0 | About 3 s without approvals, in a command of 10 s | 2.9 s |
| Lost, with 12,000 retries/s | 0 | 2.4 s | 3.9 s |

- **36,000 retries/s miss the targets,** since every retry needs a handshake. After commit 3727a41, a cluster's first takeover had 27,575 errors and its next five none.
- A site loss voids about 1,200 payments that were in doubt, which get 402 `authorization_voided`. About 1,300 calls end with 202 after 60 s.
- After the runs of the table and a settlement, `lantern verify` passed on 6.5 million approvals. The load had no captures or refunds.

Commit 10e2ada ran `bench takeover --fault kill --storm-rate 0` three times on one 32-core machine (AMD EPYC), with ECDSA and 0.2 to 6.7% stolen.
`lantern verify` passed each time. The machine also does the merchants' handshakes, and [cannot carry the full storm](pooled-load.md#at-peak-on-one-machine).

| Errors | Gap | Longest wait | Worst second's p99 before the fault | In doubt, final in the same call (target 85%) |
| --- | --- | --- | --- | --- |
| 0, 0, 0 | **4.0, 3.7, 3.7 s** | 2.8, 3.1, 2.9 s | 232, 193, 197 ms | 89, 87, 87% |

At a quarter of the peak and its storm (3,000 payments/s and 9,000 retries/s) with RSA-2048, [three first takeovers](edge.md#a-quarter-of-the-storm)
of commit 0c08434 on such a machine had no error, and gaps of **5.2, 6.2 and 5.2 s**.

| In a small sandbox | Result |
| --- | --- |
| An edge killed at 500/s, three times | Up to 274 errors on its own connections, a gap of up to 92 ms, nothing in doubt |
| Two rolling restarts at 500/s | No error in 142,354 requests |
| Stripe's Java, Node and Python SDKs without retries, across most of these faults | No reset, timeout or 5xx in 23,100 calls |

[Direct connections](direct-connections.md) through HAProxy break with a frozen site. At 1,200/s, the gap was 4.0 to 5.0 s.

### Throughput and latency in 0.3.0

`bin/lantern bench throughput --rate RATE --warm-up 60 --duration 30 --check responses` on one 32-core virtual machine (AMD EPYC)
that holds everything. Merchants share 60 **multiplexed** HTTP/2 connections and bypass the edges, for a floor of 120 ms.
Pools add `--client pooled --ingress edges --warm-up 70`, for a floor of 150 ms. No run had an error, or unless stated over 0.1% of stolen time.

| Payments/s | Commit | Added p50 ms | p99 ms | Gateways µs | Four replicas µs |
| --- | --- | --- | --- | --- | --- |
| 60,000 | f9918ce | 134, 135, 135 | 142, 143, 143 | 92 to 94 | 103 to 105 |
| 120,000 | f9918ce | 148, 147, 147 | 179, 175, 167 | 61 to 62 | 67 to 70 |
| 120,000 for 5 minutes; `verify` passed on 38 million approvals | c686584 | 151 | 206 | 67 | 75 |
| 60,000 through the edges, for 15 s; up to 0.5% stolen | 0886181 | 173, 173, 173 | 193, 190, 188 | 105 to 109; edges 62 to 65 | 114 to 117 |
| 24,000 from pools | 10e2ada | 174, 171, 171 | 199, 189, 190 | 225 to 230; edges 236 | 259 to 270 |
| 32,000 from pools | 10e2ada | 203 | 309 | 150; edges 194 | 151 |

**[The targets are missed](gateway-cost.md):** a p99 of 145 ms at 120,000/s, 48,000/s from pools, and 35, 40 and 55 µs in the gateways, edges and replicas.

| Single runs | Result |
| --- | --- |
| 150,000/s (6efd109) | Collapses: its bursts need more than 32 cores |
| A step to 60,000/s with `--idle-before 10` (7605823) | No refusal; p99 136 ms in the first second. A new cluster refuses 110,000 (6efd109) |
| 120,000/s on 2 GiB gateway heaps (7605823) | No refusal; p99 278 ms. Gateways allocate 13 KB a payment (target 5) |
| 12,000/s with an export; a close; webhooks for all merchants (7605823) | The median second's p99 rises from 131 ms to 134; 136; 133 ms |

PostgreSQL 18.6 with a synchronous standby ran beside 6efd109. It does only the database work: two commits a payment.
In batches of 500 it reached 62,000 to 71,000/s, with a p99 of 0.7 to 1.4 s and 85 to 98 µs a payment for two copies.

### Overload in 0.3.0

Commit 5c60b48 with one gateway and one store a site, on 10 or 11 cores (AMD EPYC, up to 0.3% stolen). One merchant sent 83% of
18,000 payments/s over HTTP/2. Either the journals' writes were throttled to a third of that load, or the bottleneck's workers shared a core with
busy loops. Each figure is the worst of three runs of 10 s. Small merchants are those from rank 1,000.

| Bottleneck; the heavy merchant's connections | Goodput/s (target 90% of capacity) | Small merchants' p99 (target 250 ms) | Their first attempts unserved |
| --- | --- | --- | --- |
| Disk; shared | 5,800, or 92% | 1.2 s | 0 |
| Disk behind an edge; separate | 5,300, or 87% | 1.3 s | 0 |
| Store CPU; shared | 5,600 | 1.2 s | 0 |
| Gateway; separate | 4,800 | 1.0 s | 0 |
| Gateway; shared | 5,500 | 16 s | 35% |
| Gateway behind an edge; separate | 7,400 | 1.3 s | 0 |
| Edge; separate | 5,700 | 7.9 s | 0 |

**Every row misses the latency target.** Only the disk's capacity is known. No run had a takeover or an invalid response.
[The journal](admission-control.md#against-010) has the other runs.

### Settlement, listings and rebuilds in 0.3.0

Single runs at 12,000 payments/s. The first three had one 32-core machine. The rebuild had six 4-core stores a site and 300 million payments.

| Activity | Result |
| --- | --- |
| [`dev cutoff`](../docs/sandbox.md#a-cutoff-with-refusals): a takeover and a cutoff with acquirers that refuse calls (feb5dfb) | Every batch submitted within 20 s of its cutoff. `lantern verify` passed on 5.3 million approvals and 137,000 refunds |
| `settlement close` of 10 million payments; `ledger export` of 11.9 million (0.1.0) | 98 s, of which 73 s wait for late requests; 53 s |
| A list page of 100 (0.1.0) | Medians of 68 to 82 ms, the round trip included |
| [Rebuilding](rebuild.md) a site over 2 Gbit/s | 106 GB in 460 s: 91% of the link, with no rise in p99 |

### Separate machines in 0.3.0

These runs follow [the rehearsal](../docs/deployment.md#rehearse-with-simulated-acquirers), with multiplexed connections and no edges.
A power loss drops every write that was not fsynced.

| Run | Result |
| --- | --- |
| Power loss everywhere at 12,000/s with 36,000 retries/s, three times (cd3b3f0) | No approval lost. The restart's last refusal after 10.4, 11.2 and 11.0 s (target 15 s) |
| 72 shards; a stale standby starts as the active site is destroyed | Refusals for **70 s** with a 1.6 GB tail and no approval lost (cd3b3f0); **48 s** with 1.1 GB (b7fb569). Both [miss](tail-reads.md) the 30 s allowed for a takeover |
| 3, 6 and 12 stores a site, with 2, 4 and 8 gateways, all of 4 cores (a5a9c5c) | 50,000, 110,000 and 180,000/s for 30 s without a refusal, at a p99 of 442 to 620 ms |
| 300 million payments stored, at 96,000/s (a5a9c5c) | p99 is 5% higher than on a small ledger. A payment takes 131 bytes a replica, or about 170 with UUID keys |

## Figures from other pages of the manual

The takeover gap for each fault, from single runs of `TakeoverIT` in a release before 0.4.0. The sandbox ran on one 8-core machine, with a light load and 30 ms one way between the sites.

| The active site | Gap |
| --- | --- |
| Is destroyed (`kill`) | 1.7 s |
| Is frozen (`pause`) | 1.6 s |
| Loses its database (`cut-database`) | 2.0 s |
| Loses the witnesses (`cut-witness`) | 1.9 s |
| Loses the witnesses' responses (`--inbound`) | 1.9 s |
| Loses the acquirers (`cut-acquirers`) | 2.1 s |
| Loses its merchants (`cut-ingress`) | 2.1 s |
| Has every disk hung or full | 2.4 s hung, 1.8 s full |
| Reports, but a shard commits nothing | Under 12 s, in simulation |
| Stalls repeatedly, while the standby does not (`throttle`) | The move comes within 3 to 12 s, in simulation |

`PaymentShardBenchmark`, as ranges over three runs on 8 AMD EPYC virtual CPUs, with 40,000 merchants and including the warm-up:

| | 5 million payments at 10,000/s a shard | 2 million at 1,000/s a shard |
| --- | --- | --- |
| Follower's loop, CPU for each payment | 3.2 to 3.4 µs | 4.2 to 4.7 µs |
| Leader's loop | 4.7 to 5.2 µs | 6.1 to 6.9 µs |
| Storage, collector and compiler threads, for each replica | 4.5 to 4.7 µs | 6.8 to 7.0 µs |
| A shard's share of a page of 100, largest merchant, mean | 0.6 ms | 0.5 to 0.6 ms |
| The same, smallest merchant | 0.1 ms | 0.1 ms |

An early comparison of [relays](acquirer-relay.md):

| At 12,000 payments/s | Without relays | With two |
| --- | --- | --- |
| Failed checkouts when the active site is destroyed | 0.90 s of traffic | 0.07 s |
| Payments that then need an inquiry | 9,900, the last decided after 112 s | None |
| Failed checkouts when one relay is killed | | 0.56 s |
| Added latency without a fault, p50 | 141 ms | 176 ms |
| CPU of the relays | | 0.9 cores |

Converting a database of format version 1 took about 37 s for 31 million keys. An acquirer that fails 5 to 50% of its calls cost about 0.1 to 0.2% of all payments at 600 a second, and 0.02% at 12,000.
