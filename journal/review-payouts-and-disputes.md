# Review of payouts, disputes and captures at hosts

A model-run review of fees, payouts, statements, disputes and authorize-then-capture, by a reviewer that wrote none of them. Each defect below was shown in a test or on real processes before its fix.

## What broke

| Promise | Defect | Shown by | Fix |
| --- | --- | --- | --- |
| A run's file appears once | An output directory from a backup has the directory's id but lacks the last record, which looked like a crash before the publication. The file appeared again | `PayoutFaultTest`: 5,646 paid of 3,764 earned. Also on real processes | Shard 1 stores that the run was published |
| A restore pays nothing twice | The first command after the hold entered the lost runs and started a new one at once. Lost debits were not yet booked again, and a dispute takes up to a minute, so it paid what the lost run had withheld | `PayoutFaultTest`, with an adjustment as the debit: 1,882 paid of 1,382 | That command starts no new run |
| Only collected money is paid | A host declined a capture, and the leader changed. The count of refusals was in memory, so the new leader took "duplicate" for success, and the funds became available | `SaleCaptureTest`: 100 available, 0 collected | An inquiry confirms every duplicate |
| A won dispute reinstates what the acquirer returns | The amount of a later notice was ignored, so a dispute won in part reinstated all of it | `DisputeTest`: 60 reinstated of 25 | It raises `unmatched_dispute` |
| A cluster of 0.3.0 upgrades under load | The sandbox writes `compares_totals`, which 0.3.0 refuses, so the upgrade test could not start | Real processes | The test's launcher removes the key |
| A host without separate captures keeps working | The step was to set `sale_kind` before the upgrade ends. But 0.3.0 refuses that key, and the guide forbade any change of settings | Real processes | The guide has the step for each node |
| Replicas agree beside 0.3.0 | `ledger check` reported that old and new stores differ. Only the digest's definition had changed: the same stores agreed once all were upgraded | Real processes | Made with the review of erasure: the digest is the old one before format 4 |

A first fix of the duplicate trusted it once an inquiry after the visibility lag had shown no decline. That passed too, but needed a timer, and would have trusted a host whose inquiries fail. It was dropped for the simpler one.

## What held

- On a cluster of 0.3.0 with settled payments, upgraded in two steps with a takeover: the first run was refused without a choice. `--opening-balances paid` booked 37 balances and wrote no file. The next run paid only later money, and `lantern verify` agreed in five currencies.
- Of two simultaneous commands, one ran and the directory's lock refused the other.
- After a real restore the lost run was entered again, and a repeated adjustment posted once.
- An adjustment's key and the balance outlast the expiry of their segment. By reading: postings, payouts and disputed payments never expire, and erasure touches only cards and details.
- CSV with a byte order mark, semicolons, `sep=`, UTF-16, empty rows or a spaced lower-case IBAN was read correctly. Windows-1252 and an account number in exponent notation were refused with the cause.
- Names are escaped in the bank's file, and a reason of `=1+1` stays text in a statement.
- By reading: a stream of a run's payouts that fails halfway is aborted, so no short file is written. A shortened expiry and separate captures wait for format 4.

## Open

[Known issues](../docs/known-issues.md) has these. The first is the largest risk of wrong money.

- A payment that its final report lacks is paid out. That includes a refused capture after `mark-failed`.
- A notice that turns a won dispute into a lost one under the same id is ignored.
- The first read of a dispute report books all of it, also what the operator has deducted by other means.
- `import-billing` ignores a column headed `currency`, and an account number without a routing number in a row that has a plan.

## Changed tests

`LifecycleApiIT`, `VerifierTest` and `IndependentHostIT` are as strict as before: what the first two leave out has tests of its own, and the third checks more charges.
`StrayAuthorizationIT` and the tests on `AcquirerContract` keep their assertions, but run with single messages, which is no longer the default. Most scripted tests of recovery and settlement therefore do not
cover the default at a host. Only `SaleCaptureTest`, `LargeHostBatchTest` and the seeded schedules do so in the simulator.

This review changed one: after a restore, `PayoutFaultTest` gives the command twice. It expects the same amounts.

## Not tried

The whole rolling upgrade test, a bank's validation of the file, `payout schedule`, a dispute or an expiry on real processes, a host other than the simulators, and any load above 40 payments a second.
