# Limits and leads of replication that were left

**Found by:** Model-run reviews, by reading.

A tail that kept other shards' segments is [3.11](bug-3.11-shared-segments.md).

## No promise is broken

| Entry | Reason |
| --- | --- |
| 3.8: memory grows by 2 bytes a payment | Keys never expire, so each new key must be shown absent from all earlier ones. Without filters in memory, that takes a disk read for each run. The manual gives the figure for sizing |
| 3.10: one witness is down and a second restarts | The restarted one may have an old disk, and the third may have missed the last commit. The two cannot tell that from a current state, so continuing could lose a revocation |
| 3.10: one location lost its disks and the other members restarted | The survivors look the same whether or not their disks are old. Only an operator may accept that possible loss (R6) |
| 4.3: nodes trust each other | Every case needs a node's private key or the admin token. The failure model has no malicious node, and revocation or roles would be new features. docs/security.md states the limits |

## Leads that were only read, and not reproduced

| Lead | Reading |
| --- | --- |
| A store with an empty database is appointed while it replays | It can replay only an untrimmed journal; otherwise it needs a snapshot and is no candidate. It serves only after applying everything, so this is a delay |
| A replay refills the space that a rebuild has freed | That too needs an untrimmed journal, which normally means at most about 512 MiB. A disk that is then nearly full deletes the received files |
| During an adoption with the sites cut, a wiped store was appointed for 40 s | The witnesses predict from reports, which do not show the cut. A stall moves the epoch only after two failed terms, and not within 60 s of the last move. No log changes meanwhile, and the hold refuses payments anyway |
