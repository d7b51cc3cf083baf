# 6.6: the simulator's campaigns and blind spots

**Found by** a model-run review of a7cef10. **Open.**

| Point | Done | What remains |
| --- | --- | --- |
| One new failing seed in 100,000 to 300,000 | The last one, 1720840, [is fixed](bug-3.1-capture-without-exception.md). The checker [excuses less](bug-6.4-checker-excuses.md) | The campaign below failed one settlement seed in 2,600 under that checker. No commit has run a million settlement schedules, and none since 0.1.0 a million replication schedules |
| A refund of the remainder is drawn once in about 5,000 | A temporary build asked for the remainder in a quarter of its captures and refunds. Seeds 0 to 599 of `both` passed, and so did 400 with `restore,operator_remedies,outage` | The committed workload is unchanged, since another draw changes what every recorded seed does |
| Ticks at half their rate, and one minute of each day | Not tried | Work that runs only during the day needs directed tests |
| Every node of an upgrade runs today's code | Not tried | `bin/test-upgrade` and the audit run the old release, by hand |
| No HTTP, TLS, connectors, RocksDB, merchant registry, webhooks or clock drift | Not tried | Tests on real processes cover all but the drift |

**Test.** None can show missing coverage. **Cost.** None.

## The campaign of a633293d

18,000 seeds of each kind ran. No replication or edge schedule failed. A seed reproduces only on its own commit.

| Settlement seeds | Violation | Result |
| --- | --- | --- |
| 4008415 | A void had no attempt in the drain margin | [Fixed](bug-refused-void-skips-drain.md) |
| 4002777, 4012006 | A sale in doubt settled at a host, while its inquiries failed or waited behind a backlog | The list now [decides such a sale](bug-1.1-stray-settles-at-a-host.md) |
| 4008899, 4014248 | An adopted approval missed a batch | [Open](bug-postponed-adoption.md) |
| 4008932 | A close on command after a restore took about 8 minutes, against the schedule's 5. Two operations were in doubt, and their inquiries were always rejected | Open, without a directed test |
| 4012590 | At 5 inquiries a second, the gap search had not ended with the schedule, so a lost capture had no exception yet | Open, without a directed test |
