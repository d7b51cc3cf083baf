# Erasure

## Problem

Nothing was ever erased. A model-run operator review found a passport number in plain text in both journals, both databases and the archive, and every payment kept its card.
A publishable key could store about 4 GB of cards a day for each worker loop.

## Rewriting or crypto-shredding

| Option | Assessment |
| --- | --- |
| A key for each record, destroyed on erasure | The keys must survive a site's loss and a restore, so they need replicas, a journal and backups, from which they must then be erased: the same problem, with 32 more bytes on a 140-byte record. Does nothing for the plain details of earlier releases. Not built |
| A key for each day | Ends the scheduled cards everywhere at once, copies of archives included. But one stuck void keeps a whole day, a request cannot erase one record, and the keys are files that an operator copies to each gateway. Not built |
| Rewrite journals and archived entries | Entries are compared by their bytes and offsets, and an intent has no reference until it is applied. Not built |
| Rewrite segments; let journals, deltas and snapshots age out | Chosen. Only segments live long, and their digest already left out the two erasable fields. The cost is that erasure takes days, not seconds, and cannot reach a copy that an operator has made |

The first three were judged on paper, and not measured.

## Decisions

- **State first, files later.** Horizons and marks are replicated, and filter every read. Replicas may then rewrite at any time, in any order, and a stale copy is harmless.
- **A segment keeps its name.** A new name for each revision would make every fetch negotiate a version. A number in the header tells how far a copy is.
- **That number follows the clock.** The first version counted marks. After a restore that lost one, the count could repeat, and the archived file would have looked up to date.
- **A quiet shard seals a short segment**, and skips to a multiple of 32 for it. Replacing records in the hot table would have needed a second kind of write in deltas and merge operands.
- **Reused journal files are deleted once in each pass.** A reused file keeps old bytes beyond its last frame for as long as it circulates.
- **A shard keeps a list of fields**, `RetainedDetails`, so a field that the gateway adds later is erased by default.
- **Other shards are erased before a detachment commits.** The customer's shard has its own copy of the number, so the order is safe, and no background job must survive a gateway.
- **A redaction leaves a payment's card to the schedule**, because the void of a duplicate can need it for some days.
- **The check judges records by age and mark**, not by the horizons, so a stalled leader shows. It shares the rule for one record with the product. The cluster test therefore also searches raw bytes.

## Retention

Records name each other, and a missing one halts a replica. The options were:

| Option | Assessment |
| --- | --- |
| Delete below a sequence number, and tolerate missing records everywhere | About 40 call sites, and yesterday's refund would vanish with its old payment. Not built |
| Keep a stub of each record | Nothing dangles and no check changes, but no space is freed and the key is inside the digest. Not built |
| Expire a payment's family with its newest record, and move survivors to the general table | Chosen. Only indexes can name an expired record |

Key index entries stay: a reused key takes the next slot, so deleting the first would make it look new a second time.

## A restore's lost detachments

The answer could wait for the archive, as a key's revocation does. That adds seconds to each detachment, and helps only while the archiver runs. Not built.
The gateways log each request instead, which helps only if the logs leave the site.

## Results

All runs were model-run, on a shared and heavily loaded machine.

| Run | Result |
| --- | --- |
| `ErasureIT`: 2 shards, a deadline of 56 s, requests while site a is down | No planted marker or ciphertext remained in any raw file of a node or the archive, and the controls did. The check passed, and failed for an old archive |
| The disks and archive of release 0.3.0, with that deadline | The check first reported 37 files, and none 62 s later. Of 9 ciphertexts in the old journals, a raw search then found 1; the data has one stored card |
| 10,529 operations at 300/s, a hot window of 0, a retention of 30 s, and site a killed 8 s after the ledger check | All expired. The balance was unchanged, `ledger check --full` and `erasure check` passed, and an expired key paid once again. `verify` had passed before the expiry |
| `bin/simulate 0 90 erasure` | 90 passed, with 61 takeovers |
| Payment latency with and without erasure | **Not measured.** The one run with passes every 8 s had no failed checkout, but an added p99 of 2.4 s, at a load average of about 50 on 32 cores and with no control |

A payment pays for one parse of its details, to find a customer, and for a comparison at each read. Rewrites run on the storage thread, one segment a second in each shard.

## Wrong guesses

- **That erasing a detached card's changes would go unnoticed.** Its `payment_method.attached` event lost its customer, and the simulator saw two answers for one key. The record now keeps the card's identity in the clear.
- **That an empty SetupIntent is harmless.** Its `client_secret` became the id and a fixed suffix, which anyone could send. An empty secret now matches nothing.
