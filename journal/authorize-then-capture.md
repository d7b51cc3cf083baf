# Authorize, then capture

## Problem

A host settles every sale that is not voided by its cutoff. A duplicate or a late request therefore charged a customer whenever its void was refused, unreachable or too slow.
Lantern refunded it afterwards, but the promise of one charge had exceptions.

## Options

| Option | Result |
| --- | --- |
| An AUTHORIZATION record and an automatic CAPTURE record | Not built. It takes two more journal commands and a record for each sale, and posts the sale only when the capture ends, so a refusal would change what the merchant was told |
| One SALE record, whose gateway sends the capture after the commit | Not built. It scales with the gateways, but a leader must still take over for a dead gateway, so it needs both mechanisms. It also doubles a host's calls at the peak |
| One SALE record, and a replicated queue that the recovery loop sends | **Chosen.** One mechanism, a paced rate, and one command for 50 ms of results |

The capture's reference is the sale's with one more bit. It needs no intent, and is the same after a takeover and after a restore.
An entry holds its whole call, so neither sending nor completing it reads a record.

## Comparison

`bin/simulate 1 700 sale-kinds` runs each settlement schedule twice, with only hosts. All 1,400 runs kept every invariant. The counts leave out the fifth that has a restore.
The two runs of a seed have the same kinds of faults, but not the same events.

| From the hosts' own records | Single message | Authorize, then capture |
| --- | --- | --- |
| Sales with an outcome | 64,365 | 64,176 |
| **Strays that settled** | **34** | **0** |
| Strays voided | 1,861 | 1,810 |
| Strays left as holds, each with an exception | 0 | 16 |
| Approvals settled at their first cutoff | 53,248 | 52,315 |
| Approvals settled at a later one | 0 | 246 |
| Approvals whose capture the host refuses permanently, each with an exception | 0 | 149 |
| Other unsettled approvals | 0 | 0 |
| Calls about single transactions, for each sale | 3.4 | 4.3 |

These schedules are hostile: two in five make a host refuse 5 or 20% of some kinds of calls permanently. The rates say nothing about production.

Neither kind wins every row. A settled stray takes a customer's money without an order. A refused capture leaves a visible receivable, and harms no customer. So the default is to authorize and then capture.

On real processes, 1,500 payments a second went only to the simulators `d` and `e`, on a shared and busy machine, without the optimizing compiler. Each kind ran once.

| Over 20 s | Single message | Authorize, then capture |
| --- | --- | --- |
| CPU of the gateways | 31.3 s | 30.5 s |
| CPU of the stores | 62.2 s | 64.2 s |

That is within the noise of such a run, so the cost at the peak is not measured. The second run then lost its active site. After the close, `lantern verify` passed for 72,502 approvals,
763 strays were voided, and no exception was open. Each host had about 840 queued captures, which is its rate times its latency.

## Wrong guesses

- A refund first waited for its sale's capture without a limit. Seed 1 showed a refund that stayed pending behind a permanently refused capture, with no exception of its own.
  After the refusal, the host now decides the refund.
- "Duplicate" looked like proof of a capture. A host also gives it for a capture that it declined, so an inquiry decides.
  The version that was measured above asked only after a refusal that the same leader had seen. A model-run review showed that a takeover then made uncollected funds available.
  A takeover now costs one inquiry for each capture that was in flight, after those about payments in doubt.
- The list looked unnecessary before the close. A refund is still one message, and its stray settles. Only a host that compares totals is therefore closed before its list.
  That close has no step that grows with the batch: it waits for late requests, about 70 s, and for its captures. `LargeHostBatchTest` shows no list call before it, at 2,200 lines. A day of 30 million was not run.

## What remains

- Above 2,000 sales a second at one host for a minute or more, the excess goes as single messages.
- After a loss of data, a sale that was only authorized does not settle until an operator adopts it. Before, it settled for no merchant.

## Expiry

Stripe's guide to holds gives 7 days for online payments on Visa, Mastercard, American Express and Discover, and 4 days and 18 hours for a merchant-initiated Visa payment, whose
5 days include clearing. Lantern uses the same. Visa's rules allow a cardholder-initiated payment 10 days, which was not used, so that integrations see Stripe's periods.
A capture in the last hours can still clear after the network's limit, because a batch closes once a day.
