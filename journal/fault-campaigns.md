# Long fault runs

[separate-machines.md](separate-machines.md) has the runs on real networks and with real power loss.

## Thirty minutes at 12,000/s

```sh
lantern dev soak --dir D --seed 20270108 --rate 12000 --duration 1800 --warm-up 40 \
  --merchants 40000 --machine-faults true --lifecycle-share 0.02
```

One run, of commit 41bdd76, on a 32-core virtual machine that builds shared and whose host took up to
25% of its CPU time. The schedule injected 188 faults in 111 episodes, and the epoch moved 32 times.
The cluster regained full redundancy after each episode without an operator. All 16 checks passed.

| Checked | Count |
| --- | --- |
| Approvals, each in the ledger and settled once | 20,760,693 |
| Stray authorizations, each voided before the cutoff | 78,165 |
| Payments that were pending or in doubt; the longest for 284 s | 386,396 |
| Answered retries | 2,957,904 |
| Refunds, each settled once | 274,977 |
| Latest approval after a cut from the witnesses, in three cuts | 1,463 ms |

The longest period in which over 1% of new payments were refused was 20 s. It spans three episodes in
a row: site b without acquirers while site a was cut from the witnesses, a hung disk, and site b
without its database.

The shorter soaks before it had run at a few hundred payments a second, and the guess was that peak
load would turn some repair into a takeover loop. It did not. What it showed was cost: with every
fsync appending, on one shared disk, p50 was 20 ms above the floor ([throughput.md](throughput.md)).

## A million simulated schedules

| Commit | Seeds | Result |
| --- | --- | --- |
| d9a90ea | 1,000,000 | Two elections that never ended |
| 444a609 | 1 to 1,000,000, of which 990,000 were read | One shard without a leader, at seed 659446 |
| 9903c08 | 1 to 1,000,000 | All passed |
| 8f2c0cf | 1 to 1,000,000 | All passed: 1.02 million takeovers and 135 million operations |
| 0c18cc0 | 1 to 1,000,000 | 999,999 passed: 1.02 million takeovers and 135 million operations. Seed 607285 was an error of the checker. |

None of the first three failures broke a safety rule; [replication-protocol.md](replication-protocol.md) has
their causes. Each later run took about 16 minutes on 160 cores.

At seed 607285 a store's disk hung while one of its shards was moved away and back. When the fsync finished,
the erased replica's acknowledgements went out, and the checker held the new, empty replica to them. They carried
versions 2 and 3, and the erasure followed version 4. A leader counts an acknowledgement only for its version, so
to the product they are like any delayed message. The checker now does the same for an erased replica, and the seed
passes. The change only exempts those acknowledgements and alters no schedule, so the other seeds were not run again.

## An adoption that took too long

`OperatorCommandsIT` failed twice with outages of 34 and 32 s, against the checker's 30 s. Ten of
those seconds are the test's own waits, and about five were a `lantern status` that waited for shards
without a leader. The test now reads the epoch in process, with the same waits and limit. The product's
share was 3 s: after `adopt-survivors` the witness still wanted the standby to have been eligible for
that long. It now counts from the command.
