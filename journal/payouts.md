# Paying each balance once

## Problem

A merchant's balance is spread over all shards, no transaction spans shards, and it changes while a run reads it. A restore sets each shard back
independently, and can lose a run that the bank has executed. Merchants also need each payout's transactions, and a sale must not get slower.

## Fixing the amounts

| Option | Result |
| --- | --- |
| Store each merchant's total when a batch settles | Not built. It adds a write for each merchant, acquirer and shard to the close |
| Each shard sweeps every account, and posts its part of each payout | The first design, not built. By count, 400,000 merchants on 12 shards are up to 4.8 million account writes on each of four copies. A restore can also lose one shard's part of a payout and keep the others |
| One cut command in each shard, and one debit in the merchant's own shard | **Chosen.** The cut writes no account: available funds carry the id of the last run before them, and a batch is covered if it had settled. Only leaders read the accounts, and a payout is one record |

Totals are cumulative and include earlier debits. That gives negative balances, missing bank accounts and partly lost runs one treatment: the next run pays what remains.
Two things could have changed a covered total. An adoption into a covered batch now goes to the next run. A resubmission of covered funds leaves them available, so the operator advances them until the next batch.

A transaction does not store its payout. It belongs to the first cut that covers it, which follows from its time and its batch, so listing a payout filters the existing listings.

A fee is a function of the record: the gateway adds the plan's terms to the request, about 9 bytes, and the shard does one multiplication. A fee that was
computed at payout time would have left `fee` unknown in the API until then.

## Restores

| Option | Result |
| --- | --- |
| Release the file once the archive has the run | Rejected. It fails with an older copy of the archive, and after adopting survivors |
| Let the bank reject a repeated message id | Rejected. A repeated run covers more batches, so its content differs |
| Store a record beside the file, and enter it again | **Chosen.** The shards refuse runs after any recovery until that is done, and runs are bound to one directory |

The schedule is therefore a process that owns the directory, and not a gateway's timer.

`PayoutFaultTest` injects each of six faults at each of over 100 steps, and a second restore at each step of a replay. That found one bug. A replayed
close that was still in flight at the second recovery closed a run whose payouts that recovery had lost. Replay steps now name their recovery.

## Figures

`benchmarks/payouts` with `WINDOW_SECONDS=35` and heaps of 3 GiB: one machine with 32 AMD EPYC cores, 12 shards, 400,000 merchants, a ledger of 10 million
payments in four currencies, and 12,000 payments/s from multiplexed clients through the edges. A run made 908,380 payouts, in steps of 500 merchants.

| Stolen CPU time | Run, with its file | Added p99 before, during, after | Statement of 7,400 lines: first, second | 70,000 lines |
| --- | --- | --- | --- | --- |
| 1 s | 43.6 s | 148, 175, 146 ms | 0.83, 0.49 s | 2.2 s |
| 656 s | 51.7 s | 218, 258, 146 ms | 0.85, 0.55 s | 2.7 s |
| 2,093 s | 59.9 s | 566, 380, 198 ms | 1.05, 0.57 s | 2.8 s |

Only the first row's latencies are usable. The run raised p99 by 19%, against a target of 10%. Its steps now have 250 merchants, which halves their size and
their rate. **That has not been measured**, and the cause of the 27 ms has not been profiled.

Statements were timed at the admin port, without load. 7,400 lines are an average merchant's month at 300 million payments and 40,000 merchants. The command took 2.4 to 3.4 s
for the same size; it also starts a JVM. A statement reads up to the present, because its opening balance is derived from the current one. Starting from the last payout before it would bound that.
