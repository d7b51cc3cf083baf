# Independent audit

This audit was model-run. A model that wrote none of the product listed the promises, and checked
them with the client and checker in [audit/](../audit/README.md). A first model wrote that client and
left no results; a second one extended it and made runs 1 to 7. A third compared the promises with the
docs after the last round of changes, extended the checks, and made runs 8 to 11. A fourth made the
[runs for 0.2.0](#release-020).

## Promises and their checks

### The brief

| Promise | Check |
| --- | --- |
| An approval is in the ledger, and survives the loss of either site | `ledger-matches-responses`. A run ends with the permanent loss of the active site, just after a cut between the sites, and the ledger is exported from the survivor. |
| It appears in settlement exactly once; at most one charge settles for each key | `settled-exactly-once`, from the acquirers' records |
| A duplicate authorization is voided before the cutoff | `strays-voided-by-close` |
| A retry returns the original outcome or "pending" | `retry-returns-original` |
| A retry never starts a second attempt; a takeover never resends | `one-attempt`, over all six acquirers |
| The intent is copied before an acquirer is contacted | `attempt-has-intent`: every request at an acquirer has its row in the survivor's ledger |
| Keys are for one merchant and case-sensitive; a changed request is rejected | The keys differ only in case or merchant, so `ledger-matches-responses`; `changed-request-rejected` |
| A site cut off from the witness stops approving within 3 s | `fenced-within-3-seconds`, with requests straight to its gateways |
| Only the current epoch's site approves | `only-current-epoch-answers` |
| Refusals are retryable, and last at most 30 s | `documented-responses`; `service-within-30-seconds`, also after each repair |
| A payment is pending for at most 10 minutes | `final-within-10-minutes` |
| At most 500 inquiries/s | `inquiries-within-limit` |
| All of this under 36,000 retries/s, and with one merchant at 3,000/s | `--storm-epochs`; a quarter of the payments belongs to one merchant |

### The docs

| Promise | Page | Check |
| --- | --- | --- |
| Statuses, outcomes and headers; a replay has the same bytes | api | `documented-responses`, `retry-returns-original`, `contract.js` |
| "Declined" is the acquirer's decline, "failed" is not charged, and an approval is never reversed (P2, P4) | api, architecture | `outcome-matches-acquirer`, `settled-exactly-once`, `strays-voided-by-close` |
| A read never contradicts a final response (R7) | architecture | `read-returns-outcome`, by id and by key |
| Another merchant's id gets 404 | api | `hidden-from-other-merchants` |
| Refunds stay within the charge | payments | `refunded-at-most-once`, with two racing refunds |
| A capture and a cancellation exclude each other, and a cancellation releases the hold | payments | `cancellation-releases-hold` |
| The balance is captures minus refunds; a list has each payment once | api, payments | `accounts-match-responses` |
| Each event is delivered at least once and signed, also across a takeover | webhooks | `webhooks-match-responses`, in the sandbox only |
| Which faults move the epoch; overload does not, and it never moves back by itself (E3) | failure model | `epoch-moves-as-documented` |
| Only the heaviest merchants get 429 | api, gateway | `light-merchants-not-rate-limited`: no 429 to a merchant without another request in the preceding 5 s |
| The HTTP/2 stream limit, 413, 431, and 400 for `Stripe-Account`; such a refusal leaves the key unused | api | `contract.js`, with `node:http2` against Lantern's own codec |
| Keys never expire, now that the key index is in Lantern's own files | api, storage engine | `retry-returns-original` and `one-attempt`: a run ends by replaying at least 3% of its payments at the survivor |
| Nothing confirmed is lost when power is lost everywhere (R1, R6) | failure model | All of the above, on separate machines |
| A node with an empty disk catches up before it counts (R6) | failure model | The `wipe` episodes, followed by the loss of the other site |
| Operator commands work with either site destroyed | operations | `contract.js`, and the end of each run |
| A takeover or a cut link is a slow response through an edge, never an error or a replay | edge | `edges-hide-faults`, `first-call-is-not-a-replay` |
| Polling with `ending_before` skips nothing | api | `lists-match-responses` |
| Charges settle, and strays are voided, by the scheduled cutoff | settlement | `settled-by-cutoff`, `strays-voided-by-close` |
| A restore loses only the gap, and `reconcile` shows every approval in it | backup | `gap-keeps-approvals` and the checks of money for the gap; every check for the rest |
| A cluster of 0.1.0 is upgraded while it serves | changelog | Every check, over the `upgrade` episodes |
| No card number or API key is stored or logged | security | `contract.js` searches the data and logs |

Each run plants violations in a copy of its own record, at least one for each check, and fails if a
check misses one.

### Promises that this audit does not check

| Promise | Lantern's own coverage |
| --- | --- |
| Copying the intent does not halve throughput; 300 million payments a month | The benchmarks in [performance.md](../docs/performance.md) |
| A gateway contacts an acquirer only under a lease (E1). The acquirers' records do not name the sender. | The simulator |
| The takeover gaps in the failure model, to a tenth of a second. The audit measures whole seconds. | `lantern bench` |
| "Failed" within 10 minutes while an acquirer stays down (P6); expiry after 7 days; three days of webhook retries | Tests on a simulated clock |
| Old, corrupt, hung or full disks, and wrong clocks | `DiskRecoveryIT`, `NodeFailureIT`, the simulator |
| The background verification of data files | `ScrubberTest` |
| Max-min fairness, and the 5 s limits on holding and queueing, which a client cannot tell from other delays | `AdmissionControllerTest`, `RequestQueueingTest` |
| The connection limits for one address | `GlobalLoadBalancerIT`, unit tests |
| Retiring a site, adopting survivors, moving replicas | `OperatorCommandsIT` |
| The Stripe SDKs, the other request limits, key revocation within 5 s, mutual TLS | `StripeSdkIT`, `PaymentApiIT`, `MerchantIT`, unit tests |

## Runs

Every run had 30 ms one way between the sites, and all but run 6 ended with the loss of the active site. *One
machine* is the sandbox on a 32-core virtual machine, with the acquirers' lags scaled by 0.2 and
their rate limits unchanged. *Separate machines* are 19 virtual machines joined by tunnels, laid out as
in [separate-machines.md](separate-machines.md), with HAProxy and unscaled acquirers. From run 8
they are 20: the three load balancers and the client have 8 cores each. Runs at 12,000/s
had 40,000 merchants, and the client held that rate.

| Run | Commit | Where | Rate | Payments | Requests | Takeovers | Longest pending | Result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | `b6765e4` | Sandbox on 8 cores | 1,500/s | 1,050,845 | 2.3 million | 12 | 80 s | Safe. Refusals for 78 s under a storm (finding 2). |
| 2 | `b519e46` | One machine | 12,000/s | 1,913,162 | 4.0 million | 6 | 81 s | Every check passed. |
| 3 | `b519e46` | Separate machines | 12,000/s | 5,156,970 | 10.8 million | 5 | 302 s | Safe. One connection stalled (finding 1). |
| 4 | `fcec244` | Sandbox on 8 cores | 800/s | 397,703 | 0.5 million | 10 | 21 s | Every check passed, and so did `contract.js`. |
| 5 | `8de8672` | Separate machines | 12,000/s | 3,897,046 | 8.4 million | 5 | 282 s | Safe. Findings 1, 3 and 4. |
| 6 | `8de8672` | Separate machines | 12,000/s | 895,836 | 2.4 million | 1 | 4 s | Every check passed. |
| 7 | `8f2c0cf` | One machine | 12,000/s | 1,811,316 | 4.1 million | 5 | 121 s | Safe. Findings 4 and 7. |
| 8 | `a5a9c5c` | Separate machines | 12,000/s | 4,974,538 | 8.8 million | 7 | 193 s | Every check passed, and so did `contract.js`. |
| 9 | `0c18cc0` | Separate machines | 12,000/s | 5,276,066 | 10.6 million | 7 | 195 s | Every check passed, and so did `contract.js`. Findings 8 and 9. |
| 10 | `0c18cc0` | One machine | 12,000/s | 2,848,786 | 5.4 million | 8 | 102 s | Every check passed, and so did `contract.js`. |
| 11 | `0c18cc0` | One machine | 12,000/s | 3,142,154 | 8.3 million | 6 | 243 s | Every check passed. Finding 10. |

*Safe* means that no check failed except `service-within-30-seconds` (runs 1, 3 and 5) or
`inquiries-within-limit` (runs 5 and 7). At 12,000/s a site that was cut off from the witnesses gave its last answer
1.0 to 1.4 s after the command that cut it had returned. Run 3 produced no stray authorization, so run 5
added a cut of the acquirer links; its 139 strays were all voided.

| Run | Faults |
| --- | --- |
| 1 | The 12 `combined` episodes of `episodes.js`, with a storm at the first takeover |
| 2 | Database cut with a storm; witnesses cut; a dead site's held requests delivered; switchover; site paused |
| 3 | Database cut with a storm; witnesses cut; power loss on a store and a witness; silent power loss on the active site; sites cut; power loss everywhere; site paused; power loss on the only remaining site |
| 4 | The 16 `single` episodes |
| 5 | Database cut with a storm; acquirer links cut; witnesses cut; silent power loss on the active site; power loss everywhere |
| 6 | Database cut with a storm, behind a larger load balancer. The deposed site was destroyed after the traffic. |
| 7 | Database cut with a storm; acquirer links cut, with the requests delivered at the heal; witnesses cut; a site killed while every acquirer received each request twice |
| 8 | Database cut with a storm; acquirer links cut; witnesses cut; power loss on a store; silent power loss on the active site; site paused; power loss everywhere; switchover |
| 9 | As run 8, with a second storm at the site's power loss, and two cuts of the witnesses that ended before a takeover |
| 10 | `cut-database` with a storm, `cut-acquirers-held`, `wipe-nodes`, `cut-witness-inbound`, `held-requests-of-dead-site`, `cut-ingress`, `loss-after-cut-sites`, `isolated-site` |
| 11 | `two-takeovers` with a storm, `no-witness`, `stale-standby-takes-over`, `log-replica-lost-in-use`, `both-sites-crash`, `pause-gateway`, `takeover-during-close` |

### Runs 8 to 11

`0c18cc0` was the last commit of its round that changed the product. Run 8 was the rehearsal for it. Each run was made
once. Run 9's times count from the start of the command that injected the fault; a cut took about 1 s.
*Refused* and *slow* are the end of the last second in which over 1% of the new payments went unserved, or had
over 500 ms added.

| Fault in run 9 | First answer in the new epoch | Refused until | Slow until |
| --- | --- | --- | --- |
| Database cut, with a storm | 2.4 s | 2 s | 21 s (finding 9) |
| Acquirer links cut | 2.8 s | 2 s | 3 s |
| Witnesses cut | 2.3 s | 2 s | 3 s |
| Power loss on a store | No takeover | Never | 1 s |
| Silent power loss on the active site, with a storm | 2.1 s | 3 s | 3 s |
| Site paused behind its live load balancer | 2.3 s | 5 s | 16 s (finding 9) |
| Power loss everywhere, from the restart | No takeover | 15 s; 7 s in run 8 | 17 s |
| Switchover | 5.6 s | Never | 6 s |
| Sites cut, and the active site destroyed 3 s later | 5.1 s | 6 s | 6 s |

| Figure | Run 8 | Run 9 | Run 10 | Run 11 |
| --- | --- | --- | --- | --- |
| Failed payments | 4,878 | 3,426 | 2,719 | 4,893 |
| Stray authorizations, all voided | 142 | 138 | 227 | 0 |
| Most inquiries in one second; the limit is 500 | 489 | 481 | 482 | 483 |
| Responses with status 429, and their merchants | 1,022 to 8 | 7,733 to 1 | None | 70,530 to 1 |

Findings 1 and 4 did not recur, nor did finding 3 on separate machines. No node logged an error. Webhooks were
checked on one machine only, and `duplicates-at-takeover` and the acquirers' fault modes were not repeated under load.

## Findings

None of runs 1 to 11 lost an approval, charged a customer twice or gave a wrong answer.

1. **A retry storm can saturate the site's load balancer (runs 3 and 5).** Connections stalled, and in
   each run one closed with about 28,000 requests unanswered, so over 1% of the new payments were missed
   until 39 and 37 s after the fault. The gateway had authorized many of them, and their retries got
   the right outcomes. The first guess, a lossy tunnel at one gateway, was wrong: it recurred on new
   machines. Socket samples showed megabytes of responses queued in the kernels, up to the site's
   HAProxy machine. The audit had given that machine 2 cores, and it was 76% busy. With 8 cores and a
   new client machine (run 6), no request went unanswered and the median added latency was about 100 ms.
2. **An undersized cluster refuses for longer than 30 s (run 1).** The whole sandbox ran on 8 cores
   without the optimizing compiler. A storm of 4,500 retries/s saturated it, and the client's own
   backlog of retries kept it so for another 40 s. It went on serving 2,000 to 6,000 requests/s, and
   answered the rest with 429. The 30 s limit holds only with capacity for four times the normal rate.
3. **Recovery from a power loss everywhere can take over 30 s (run 5).** Approvals resumed about 10 s
   after the restart, but the backlog of retries met cold JVMs, and over 1% of the new payments were
   refused until 41 s, at the end with 429. Run 3 took 25 s. The brief's limit is for takeovers, which
   this is not. The cause was admission control, which was slow to lift its limit. After its redesign,
   [refusals ended within 27 s](start-up.md#every-process-killed-at-12000s) of killing every process, under a storm.
4. **The acquirers received 615 inquiries in one second (run 5).** That was 2 s after
   the deposed site's acquirer links had healed. About 140 arrived at once on top of the new site's 475/s,
   probably ones that TCP had held since the cut. The acquirers rate-limited 124, and no outcome was affected.
   Run 7 repeated it, with 626 in the second in which the link proxy delivered the held requests.
   Inquiries now [stop when a connection stops delivering](resolution-policy.md#inquiries-that-the-network-holds).
5. **In-doubt backlogs add up (runs 3 and 5).** Acquirer `f` allows 25 inquiries/s. After several
   takeovers and power losses within a few minutes, a payment was pending for 302 s, half of the limit.
6. **`dev acquirer-log` prints `batch_closed` lines, which have no `reference`.** They are documented;
   `contract.js` had not expected them.
7. **Mass duplicates make a close slow (run 7).** A few seconds of duplicated requests left 52,000
   strays at `e` and `f`, which allow 60 and 40 reversals/s. The close outlasted the time allotted on
   the machine, so the cluster was stopped and restarted 8 minutes later, and the lost site was killed and
   erased again. The close then took another 390 s. Every stray was voided, and none settled.
8. **A fault that ends just before a takeover can still refuse payments (run 9).** The failure model said
   that merchants then only wait, for up to 0.9 s, and reconnect. The first short cut of the witnesses refused
   nothing, and added up to 1.2 s. In the second, of about 1.2 s, both gateways' leases expired about 0.1 s before
   they were renewed. The epoch stayed, but 2,261 new payments got a retryable 503, and others waited for up to 1.5 s.
9. **Latency rose again twice after a recovery (run 9).** 18 to 21 s after the database cut, during the
   storm, up to 12% of a second's payments had 0.5 to 1.2 s added. 15 s into the pause, 2% had up to 0.7 s.
   Nothing was refused, and run 8 showed neither. Other benchmarks were running on about 150 virtual machines
   of the same provider at the time; the cause was not isolated.
10. **On one machine, a crash of both sites leaves little margin (run 11).** The sandbox took 14 s to start the two
    sites in turn, and the first answers came 16 s after it began. Over 1% of the new payments were refused until 28 s.
    The next episode began at 30 s, so `service-within-30-seconds` could not have failed there. Added latency stayed at
    several seconds, and the flash-sale merchant's retries got 429, until 37 s. The brief's limit is for takeovers.

The audit had two errors of its own. The client took a URL without a port for port 0, which wasted
a run. And the 30 s check blamed an interval for the payments that were in flight when the next fault
began, which raised two false alarms in run 3. The first correction ignored the 2.5 s before each
fault. The [code review](code-review.md) found that looser than necessary, so since run 5 the check
excuses only a request from those 2.5 s that was still unanswered when the fault began.

## Release 0.2.0

Runs 1 to 11 used one multiplexed client, acquirers that never refused, and no scheduled cutoff. These runs used
an HTTP/1.1 pool for each of 2,000 merchants, with captures, refunds, webhooks and list polling. The product was
`67a51a3`. Each run had 5 to 12 cores of a shared 32-core machine, no optimizing compiler, six shards, and the acquirers'
lags scaled by 0.1. Each was made once, and ended with the loss of the active site.

| Run | Scenario | Cores | Rate | Payments | Takeovers | Result |
| --- | --- | --- | --- | --- | --- | --- |
| 12 | A restore: 802 items adopted, 19 voided | 12, shared | 250/s | 25,301 | 1 | No wrong charge. Finding 12, and an error in the audit's list polling. |
| 13 | `cutoffs` | 6 | 250/s | 92,573 | 4 | Every check passed, once partial approvals were allowed for. 277 strays were voided. |
| 14 | `upgrade` from `7dee7a3` | 6 | 250/s | 105,990 | 3 | Every check passed. |
| 15 | `restore`: 725 items adopted, 41 voided | 5 | 250/s | 37,116 | 2 | One payment failed two checks: finding 11. |
| 16 | `faults`, with two storms of 3,000 retries/s | 12 | 1,000/s | 320,522 | 7, and a switchover | Every check passed. |

In run 16 no first call through an edge got an error in a takeover. After a single fault the new epoch answered within 3.0 s of the start of the
command that injected it, which took about 1 s. Killing an edge broke 1,378 calls over 21 s, because each merchant of this client
leaves a dead edge only after its own error. The cores were 55 to 84% busy, with up to 31% stolen in single seconds, so the
latencies say little. Every run detected all its planted violations, which now number 51. `contract.js` passed at `27b3f9e`.

11. **After a restore, a capture's retry can get a final refusal and still settle (run 15).** The gap held an authorization's approval and its
    capture. The retry arrived while the authorization was in doubt again, and got 400 `payment_intent_unexpected_state` with status
    `processing`. The authorization was approved 1.8 s later, the operator adopted the capture, and it settled once. This was 1 of the gap's 1,104 payments.
    That wrong answer is fixed in `df69980`: such a request now gets 503, which keeps the merchant retrying. `FollowUpAfterGapTest`
    covers a capture, a cancellation and a refund. `settled-exactly-once` and the balance check would report a recurrence.
12. **A restore loses two things that the backup guide did not list (run 12).** An authorization that was approved and canceled within
    the gap is in no line of `reconcile`; there were 7, and no money is involved. A list cursor that names a lost object gets
    400, so a merchant must continue from an item older than the gap. The audit now expects both.

All five scenarios were repeated once at `0c08434`, in two groups, while a simulation campaign used the other cores. Every check passed: `faults` on 417,543 payments,
`cutoffs` on 100,362, `upgrade` on 145,305, `restore` on 57,657, and the 18 tests of `contract.js`. The two storms sent 2,902 and 2,551 retries/s. Up to 40% was
stolen in the seconds that were examined, and the client's handshake limit delayed requests by up to 23 s, so the latencies again say little.

### Errors of the audit

- All five scenarios were started at once at 0886181, beside an integration test. `contract.js` timed out while it imported merchants, `cutoffs` reached its first
  cutoff too late, and the others were stopped. That run shows nothing.
- The HTTP/1.1 client never recovered from its first storm. A handshake cost Node.js 4.7 ms and a request 0.23 ms, so a process that
  fell behind opened a connection for every overdue request. It sat at 100% of a core with 9,900 sockets, while the cluster was
  idle and had nothing in doubt. Four times the processes and a bound on the storm were not enough. A limit of four concurrent handshakes for each pool was.
  The client is therefore gentler on the edges' handshakes than real SDKs are. Those two runs were abandoned.
- The storm drops retries while a process has 400 open. Run 16 did not count them, so its stated rate is an upper bound.
  The report now gives the retries that were sent and dropped, and the requests that the handshake limit delayed.
- The amounts had nine digits, which 0.1.0 refuses. The first upgrade run took no payment.
- `outcome-matches-acquirer` reported 113 declines in run 13 that the acquirer had approved. The acquirers' records do not mark a partial approval.
  The check now accepts such a decline only at an ISO acquirer, during that fault mode, and if it was reversed. All 113 were.
- After the restore in run 12, the pollers compared whole seconds with the gap's start in milliseconds, and kept lost cursors.

### Not covered

- Separate machines and real power loss were not available, and nothing imitated them. Runs 8 and 9 remain the last with them, and predate the edges.
- 12,000/s with 36,000 retries/s. The highest rate was 1,000/s; a higher one was not tried.
- Cutoffs on consecutive days of one running cluster. The sandbox sets its one daily cutoff at each start, so run 13 killed and restarted every node between its three.
- Adding edges without a stop, and the changelog's steps for currencies, systemd and HAProxy. Run 14 added its edges with a restart, so its merchants
  connected directly while the releases were mixed. The stops of the two active gateways of 0.1.0 reset 11 new payments, whose retries were answered.
