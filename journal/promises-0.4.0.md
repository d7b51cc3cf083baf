# The promises of release 0.4.0

This check was model-run, by a tester that had written none of the product. It extended the client and checker in [audit/](../audit/README.md),
and ran them on real processes. The [earlier audit](independent-audit.md) has the promises that it already covered, and their checks.

No run charged a customer twice, lost an approval or paid a merchant wrongly. Two promises were broken. A [redaction missed a payment](#a-redaction-that-missed-a-payment) in flight, which is fixed.
[Duplicate authorizations outlasted a close](#duplicates-at-an-acquirer-without-a-list) at the acquirer without a list, which is not.

## The brief

| Promise | Check | Result |
| --- | --- | --- |
| An approval is in the ledger, survives the loss of either site, and settles once | `ledger-matches-responses`, `settled-exactly-once`. All runs but one ended with a site's permanent loss | Held |
| At most one charge settles for a key | `settled-exactly-once`, `settled-by-cutoff` | Held |
| Any duplicate authorization is voided before the cutoff | `strays-voided-by-close` | **Broken** at an acquirer without a list. Held at the other five |
| A retry returns the original outcome or "pending", and starts no second attempt | `retry-returns-original`, `one-attempt`, `attempt-has-intent` | Held |
| A site that is cut off from the witnesses stops within 3 s, and only the current epoch approves | `fenced-within-3-seconds`, `only-current-epoch-answers` | Held. The last answer came 1.2 s after the cut with `third`, and 2.4 s with `spread` |
| A takeover refuses payments for at most 30 s | `service-within-30-seconds` | Held in every takeover. [Other intervals missed it](#missed-time-limits) |
| A payment is pending for at most 10 minutes, with 500 inquiries/s | `final-within-10-minutes`, `inquiries-within-limit` | Held, at 105 s and 368/s |
| 12,000 payments/s, 36,000 retries/s, the copy's cost and the ledger's size | None. See [performance](../docs/performance.md) | Not checked |

## The manual

| Promise | Page | Check | Result |
| --- | --- | --- | --- |
| A PaymentIntent is paid at most once, whatever keys its confirmations have, also across a takeover. A canceled one is not paid | api | `intent-paid-at-most-once`, `one-attempt-for-each-confirmation` | Held. 183 PaymentIntents of runs 2 and 3 had confirmations answered in two epochs |
| A confirmation charges the amount of the last update | api | `confirmation-charges-last-update` | Held |
| A retry gets the first response, and after a 400 no earlier copy takes effect | api | `checkout-retry-returns-original`, `checkout-responses-are-documented` | Held |
| After a 200 a saved card is listed and can pay | cards | `card-list-follows-changes`, `checkout-payments-settle-once` | Held, for all three ways to save one |
| A card pays only for its own customer | cards | `card-pays-only-for-its-customer` | Held |
| A detached card never pays again, also across a takeover | cards | `detached-card-never-pays`: new payments and an earlier PaymentIntent, at the edges and at both sites' gateways | Held. 385 detachments of runs 2 and 3 spanned two epochs |
| A host gets a sale as an authorization and a capture, so no stray settles | settlement | `hosts-capture-only-charges`, `settled-exactly-once` | Held |
| A dispute is booked once, and a won one is reinstated | api | `disputes-match-acquirers` | Held, for 1,223 disputes in runs 2 to 4 |
| A fee is the plan's percentage, rounded half up, plus its fixed amount. Settled money equals payouts, fees, disputes and the balance | payouts | `settled-money-is-accounted-for`, for each of 2,000 merchants | Held, to the cent |
| An interrupted run is finished once, its file appears once, and a return posts once | payouts | `each-payout-happens-once` | Held, for 7 runs that a fault interrupted in runs 2 and 3 |
| Only settled money is paid | payouts | `only-settled-money-is-paid` | Held |
| A restore enters a lost run again and pays nothing twice. An operator can adopt two-step payments | payouts, backup | The checks of money, `gap-keeps-checkouts`, `gap-keeps-approvals` | Held, with 2,529 adoptions |
| A redaction takes effect in the API at once, for every PaymentIntent that names the customer | api | `redaction-hides-data`, and a directed run | **Broken, and fixed** |
| A redaction reaches every file within the deadline | security | `redaction-reaches-files`, with a deadline of 120 s | Held, but the search sees little of compressed files |
| A power loss everywhere loses nothing that was confirmed | failure model | Every check, after file systems had dropped their unsynced writes | Held in both layouts |
| A site whose disks fail loses the epoch, and one failed store, witness or log replica does not | failure model | `epoch-moves-as-documented`, with EIO from every write | Held |
| With `spread`, the loss of the third location stops nothing, and that of a site is survived | deployment | Every check. The edges kept running | Held |
| With `spread`, payments stop if a witness restarts while a site is down | deployment | Run 3 | As documented: they resumed when the site returned |

Each run plants violations in a copy of its own record, and fails if a check misses one. They now number 92, of which 37 are new.

These are not checked: the expiry of cards and payments, cold storage, relays, browser keys, 3-D Secure, currencies other than USD, statements, `payout schedule`,
and the webhooks of customers, disputes and payouts.

## Runs

Each run was made once, on a 32-core machine whose load average was 90 to 190, with six shards, 2,000 merchants, no optimizing compiler, and the acquirers' lags scaled by 0.1.
Runs 1 to 3 used `19635953`. The later ones used this release's code as it changed that day.

| Run | Scenario | Payments | Checkouts | Takeovers | Result |
| --- | --- | --- | --- | --- | --- |
| 1 | `restore`, while a close was running | 54,855 | | 2 | Two errors of the audit, and a missed time limit |
| 2 | `third`: power loss at the active site, at its stores, everywhere, and at both sites in turn; a cut from the witnesses, a kill, a pause, stalls | 103,540 | 13,119 | 7 | Safe. A missed time limit, and one reset |
| 3 | `spread`: power loss at the third location, at the active site, everywhere, and at both sites in turn; disk errors; two cuts | 79,583 | 9,371 | 5 | Safe. A missed time limit |
| 4 | `lost-payout` | 8,446 | 1,573 | 1 | Every check passed |
| 5 | The first of the three `cutoffs`: a kill during the drain, while the acquirers refuse calls | 17,455 | | 2 | Every check passed |
| 6 | A database cut with 417 retries/s, and a kill while every acquirer received each request twice | 36,287 | 1,810 | 3 | Nothing settled twice. [Duplicates outlasted the close](#duplicates-at-an-acquirer-without-a-list) |
| 7 | `upgrade` from 0.3.0, with two takeovers, a rebuild and closes while the releases were mixed | 62,459 | | 2 | Safe. An error of the audit ended it before the loss of a site |
| 8 | A pause during a payout run whose command was killed, and `lantern erasure check`, at `eb3733e6` | 12,211 | 2,554 | 2 | Every check passed |

`contract.js` passed 17 of 18 tests. The last one did not expect the captures that hosts now get. It was corrected, and not run again.

## A redaction that missed a payment

A redaction job listed each shard's records of the customer, marked them and succeeded. A payment whose gateway had read the card before the job, and whose intent
reached its shard afterwards, was in no list. It kept its description and billing details.

Reading found this, and the random runs did not. On real processes, a cut between one gateway and one store held an intent for 3 s while the other gateway ran the job:
1 of 37 payments kept its data. Now each shard commits the customer's redaction first, and then redacts any payment, bound card or SetupIntent of that customer when it is applied.
The same run, with payments sent five times as often, then left none of 327, and `ErasureTest` covers the case. The cost is one more commit in each shard for a redaction, and one lookup for each record that names a customer. It was not measured.

A late confirmation that is the first revision to name the customer does not redact the PaymentIntent's earlier revisions.

## Duplicates at an acquirer without a list

In run 6 every acquirer received each request twice for about 45 s. Acquirer `c` has no list, so only the sweep's inquiries find its duplicates, at 50 a second.
It got about 45 payments a second, and the sweep starts again after each change of leader. After three takeovers it was almost three minutes behind.

A close does not wait for the sweep. Of the one-step payments' duplicates, 2,333 stood when the batch closed. 1,581 of them were voided in the next 70 s, and the sweep was still voiding
the others when the run stopped. None settled, but each holds a cardholder's funds until its void. The close was started by command, and a scheduled cutoff was not tried.
This has no fix and no expected-failure test. The audit's episode `duplicates-at-takeover` shows it.

## What was read

The tester read the commit and seal quorums, changes of the in-sync set, the journal's recovery, the writes of segment files, the admission of confirmations, the reads of a
saved card and the steps of a payout run. That found only the redaction. It did not read the deltas, the skipping of a tail or cold storage.

## Missed time limits

Starvation explains each of these, and none was repeated on an idle machine.

| Run | Miss | Evidence |
| --- | --- | --- |
| 1 | Over 1% of the payments took 3 s extra until 51 s after a site's restart. None was refused | The cores were 98% busy, and the client itself lagged by up to 5.2 s |
| 2 | The same until 207 s after a kill. The site needed 154 s to rejoin | The load average was 190, with up to 24% stolen. The leaders kept removing slow members |
| 2 | One call got a reset | The client lagged by 0.8 s. The call came five minutes after a burst of connections, so it probably crossed the close of an idle one |
| 3 | Calls failed until 37 s after the power had returned everywhere | The witnesses had appointed the leaders after 16 s. The client had queued the later calls for 12 to 23 s, and so sent them into the next outage |

Run 7 had no edges, and the stops of two gateways of 0.3.0 reset 28 calls. The cause was not isolated, and their retries got the right outcomes.

## Errors of the audit

- Its operator voided a deferred refund, which the backup guide says to match by amount. It now follows the guide, also for `sale` and `payment_intent`.
- It reported the replay of an authorization that was approved and canceled within a gap. The guide says that such a key is lost.
- It repeated a customer's deletion without a key, and reported the 404. It now sends a key.
- It expected a takeover with `spread` after a witness had restarted. That episode now runs only with `third`.
- A fault step of 0 ms excused the whole interval before it from the 30 s limit, which at first hid the miss of run 2. A planted violation now covers that.
- Run 7 added its edges with 0.3.0 after the format had been raised. The sandbox did not start, and was started by hand seven minutes later. The list pollers had timed out
  by then, which failed `lists-match-responses`. The corrected step has not run.
- On the busy machine, two runs reached their cutoff too late and one close outlasted its episode. The acquirers' refusals now start earlier, and the restore waits for the close.
  Deciding 54 exceptions with one command each had also kept run 1 in its recovery hold for seven minutes.

## What the stand-ins still hide

| Stand-in | The real thing |
| --- | --- |
| A file system that is shut down | A disk also loses or tears writes that it has accepted but not flushed |
| A frozen process | Its kernel still acknowledges packets, and a machine without power does not |
| The simulated acquirers and the payout directory | They can lose power too |
| The bank, which takes every file | It validates the file, and can reject it whole |
