# Leads

Model-run testers and fixers noted these and had no time to show them. Each is from reading unless it says otherwise. Within a group, the worst come first.

## History

- If a segment has no copy and a listed store is down, nobody states all history, so the journal grows to its quota and payments are refused. `retire-store` cannot end then.
- After `rebuild-witnesses`, `retire-store` does not wait for the unlisted replicas that the store still holds.
- `TailArchiver.removeObsoleteFiles` still deletes by file names. `HistoryChecker` does not run with cold storage or retention, and no schedule combines those, or `adopt-survivors`, with moves.
- An excluded log replica that has restarted asks for statements only through its log's start, so F182 can recur. Replacing both log replicas during an absence drops the earlier deltas. `Election.findSources` ignores deltas.
- `StoreHistoryTransfers.logReplicas` and `BacklogFetcher.sources` keep removed log replicas.
- One transient read error renames an intact archived segment, which a restore then misses. A snapshot file that always fails to open is never replaced, and ends each verification pass.
- A cold outage blocks `add-store` and `retire-store` without a `move_obstacle`, and the status does not show `unreachable_count`. It is unnoticed for about 10 s after a start.
- A cold service that fails every existing object but answers the probe, as with a disabled encryption key, makes a store copy its history until the disk is nearly full.

## Takeovers

- A log replica that starts while a witness has the previous file halts that witness, or blocks membership changes.
- In an epoch's first minute, a switchover from a slow site drains for up to 25 s.
- A removed node's name cannot return with another `worker_count`: the whole file is rejected, with only a log line.
- Seen once in an idle simulation: cutting one leader from the other locations caused a takeover, although its neighbor was healthy.

## Money

- `settlement adopt --file` ignores unknown properties, so a misspelled `idempotency_key` adopts without the key. A recreated merchant's payments can often be adopted only without keys, which the fix of F122 must allow for.
- A short settlement stays fully refundable after `mark-approved`, and several partial refunds can exceed it. A sale that one batch lacks and the next lists short is paid in full after `mark-approved`.
- A refund's void by reference that is answered "unmatched" completes without an inquiry. So does an acknowledged void of a stray charge.
- The search for funds that 0.4.0 released skips terminal-capture batches that closed with lower totals and no report.
- A return's mark belongs to one merchant, so another with the same IBAN is paid. Retention hides old returns from `restoreMarks`. A return whose segment is lost keeps its merchant unpaid, without an override.
- `--new-directory` leaves an unpublished run without its file.
- Seen once: captures were admitted after `capture_before`, just after a restart.
- Dialects: the sweep discards an inquiry without rows; one odd row makes its page unreadable; `compares_totals` is accepted without totals; two kinds may share a code. No one has looked for dialect values that are accepted and dropped.
- The seeded schedules have no payouts or disputes, and no checker that a merchant is paid only what was collected.

## Cards, erasure and the API

- If the standby misses a CVC's erasure, a takeover sends that CVC again. `authentication_required` also erases a card that was stored with a CVC.
- Seen twice: a payment that was in flight at a change of epoch had no `cvc_check`.
- `RepairPlanner` waits at one unexpired browser card for up to `token_lifetime`.
- A refund or update that commits between a redaction's read and its command stays unmarked. The check reports it.
- `RecordGuard` catches only a missing record. A settlement timer that meets one stops until the next term, with the alert.
- The edge's fair share is by the header's text, so the Basic and Bearer forms of one key get two. Its own 429 and 503 may lack the CORS header.
- Each repeated import appends every merchant to the change log, which a starting gateway replays.

## Not tried by any tester

A saturated edge; stripe-java on the new objects; terminal capture with rows; `retire-site` or `adopt-survivors` after a skip; `retire-store` with evicted segments; the tail quota; a full capture queue through a takeover; and any of the new fixes at 12,000 payments/s.
