# Review of the last fixes of 0.4.0

A model-run tester who wrote none of the code read these changes for lost data, wrong money, wrong answers, leaked sockets,
and replicas that would diverge beside a node of 0.3.0. **Everything was only read:** no finding was reproduced, and no test was run.

| Change | Commit | Finding | Result |
| --- | --- | --- | --- |
| Unsettled charges | fb4b8e33 | An exception that a later report raised again lost its `withholds_funds` flag. It could then be closed, and the funds stayed pending forever | Fixed in b28fa077 |
| | | After `mark-failed` the charge still reads `succeeded` and can be refunded. For a lower amount, `mark-failed` reverses the whole charge | Not changed. The refund is a [known issue](../docs/known-issues.md) |
| Merchant id revisions | b6280fc2 | A resubmitted or adopted line is uploaded with the merchant's current ids, not its original ones | **Open** |
| | | If a restore loses one merchant's profile, no part with its lines can be sent, so that acquirer's close waits for a new import | Not changed |
| Accepted connections, early 202 | b65ce433 | Overdue handshakes prolonged a recovery without bound, so an edge that was slow from its start was never reported | Fixed in 2e6659d5 |
| Pipelined uploads, ranged lists | ef9d9a88 | None | |

The review found no leaked socket or slot in the races between eviction, registration and close, no wrong result when a dispute page is repeated,
and no new effect that applies before format 4.

These had one quick reading of their main code, without their callers, and gave no finding: the archive barrier (12acbca1), the rebuilt journal's base (8117c225),
timers that read a missing segment (a614dddd, 857f592a), the stale site's snapshots, tail and imports (31b7c428, 6bbc3f63, a7fd01b5, ba7453a4, ad31bf0f), and late records of a redacted customer (eb3733e6).
The other commits since 19635953 were not read.
