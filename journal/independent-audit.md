# Independent audit

This audit was model-run. A model that wrote none of the product listed the promises, and checked
them with the client and checker in [audit/](../audit/README.md). A first model wrote that client and
left no results; a second one extended it and made the runs below.

## Promises and their checks

### The brief

| Promise | Check |
| --- | --- |
| An approval is in the ledger, and survives the loss of either site | `ledger-matches-responses`. Every run ends with the permanent loss of the active site, just after a cut between the sites, and the ledger is exported from the survivor. |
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
| Nothing confirmed is lost when power is lost everywhere (R1, R6) | failure model | All of the above, on separate machines |
| A node with an empty disk catches up before it counts (R6) | failure model | The `wipe` episodes, followed by the loss of the other site |
| Operator commands work with either site destroyed | operations | `contract.js`, and the end of each run |
| No card number or API key is stored or logged | security | `contract.js` searches the data and logs |

Each run plants violations in a copy of its own record, at least one for each check, and fails if a
check misses one.

### Promises that this audit does not check

| Promise | Lantern's own coverage |
| --- | --- |
| Copying the intent does not halve throughput; 300 million payments a month | The benchmarks in [performance.md](../docs/performance.md) |
| A gateway contacts an acquirer only under a lease (E1). The acquirers' records do not name the sender. | The simulator |
| The takeover gaps in the failure model, to a tenth of a second. The audit measures whole seconds. | `lantern bench` |
| Voids before a scheduled daily cutoff. The audit closes batches on command. | `ScheduledCutoffIT`, `StrayAuthorizationIT` |
| "Failed" within 10 minutes while an acquirer stays down (P6); expiry after 7 days; three days of webhook retries | Tests on a simulated clock |
| Old, corrupt, hung or full disks, and wrong clocks | `DiskRecoveryIT`, `NodeFailureIT`, the simulator |
| Backup and restore, retiring a site, adopting survivors, moving replicas | `BackupIT`, `OperatorCommandsIT` |
| The Stripe SDKs, request limits, key revocation within 5 s, mutual TLS | `StripeSdkIT`, `PaymentApiIT`, `MerchantIT`, unit tests |

## Runs

Every run had 30 ms one way between the sites, and ended with the loss of the active site. *One
machine* is the sandbox on a 32-core virtual machine, with the acquirers' lags scaled by 0.2 and
their rate limits unchanged. *Separate machines* are 19 virtual machines joined by tunnels, laid out as
in [separate-machines.md](separate-machines.md), with HAProxy and unscaled acquirers. Runs at 12,000/s
had 40,000 merchants, and the client held that rate.

| Run | Commit | Where | Rate | Payments | Requests | Takeovers | Longest pending | Result |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | `b6765e4` | Sandbox on 8 cores | 1,500/s | 1,050,845 | 2.3 million | 12 | 80 s | Safe. Refusals for 78 s under a storm (finding 2). |
| 2 | `b519e46` | One machine | 12,000/s | 1,913,162 | 4.0 million | 6 | 81 s | Every check passed. |
| 3 | `b519e46` | Separate machines | 12,000/s | 5,156,970 | 10.8 million | 5 | 302 s | Safe. One connection stalled (finding 1). |

*Safe* means that every check passed except `service-within-30-seconds`.

| Run | Faults |
| --- | --- |
| 1 | The 12 `combined` episodes of `episodes.js`, with a storm at the first takeover |
| 2 | Database cut with a storm; witnesses cut; a dead site's held requests delivered; switchover; site paused |
| 3 | Database cut with a storm; witnesses cut; power loss on a store and a witness; silent power loss on the active site; sites cut; power loss everywhere; site paused; power loss on the only remaining site |

## Findings

1. **One connection stalled during a storm (run 3, cause not proven).** 22 s into the storm, one of
   24 HTTP/2 connections delivered no response for 15 s and then closed with 28,116 requests
   unanswered. That was 4% of the new payments, until 39 s after the fault. The gateway had gone on
   authorizing them, and every retry got the right outcome. The tunnel is the likely cause: one of the
   two serving gateways' machines counted 1,725 fast retransmits against the other's 3, and its health
   checks timed out at the TCP level. The same storm in run 2 left no request unanswered.
2. **An undersized cluster refuses for longer than 30 s (run 1).** The whole sandbox ran on 8 cores
   without the optimizing compiler. A storm of 4,500 retries/s saturated it, and the client's own
   backlog of retries kept it so for another 40 s. It went on serving 2,000 to 6,000 requests/s, and
   answered the rest with 429. The 30 s limit holds only with capacity for four times the normal rate.
3. **In-doubt backlogs add up (run 3).** Acquirer `f` allows 25 inquiries/s. After two takeovers and two
   power losses within 130 s, its last payment was decided after 302 s, which is half of the limit.
4. **`dev acquirer-log` prints `batch_closed` lines, which have no `reference`.** They are documented;
   `contract.js` had not expected them.

The audit had two errors of its own. The client took a URL without a port for port 0, which wasted
a run. And the 30 s check blamed an interval for the payments that were in flight when the next fault
began, which raised two false alarms in run 3; an interval now ends 2.5 s before the next fault.
