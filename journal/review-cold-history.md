# Review of the redesign of history

A model-run review of [the takeover that does not wait for the tail](tail-independent-takeover.md), [cold storage](cold-storage.md) and the
[large ledger](large-ledger.md), by a reviewer that had written none of them. It read the code behind each promise, and tried its suspicions in the
simulator and on the real storage engine. It started no real cluster. The two worst faults were where one change had removed what another relied on.

## What broke

| Finding | Evidence | State |
| --- | --- | --- |
| A stale site that returned through a snapshot lost approvals, although it and the log replicas had kept their disks | `StaleRebuildTest`: 3 of its 4 seeds fail without the fix | Fixed, except [after the loss of a disk](#a-source-without-the-files) |
| An archive's snapshot could lack the keys of a skipped tail | `BacklogBackupTest` got such a snapshot. The effect on a restore is from reading | Fixed |
| An emptied cold target counted as a copy for up to a week | `ColdStorageTest.replacesEveryObjectOfAnEmptiedTargetAfterTheFirstLossIsFound` failed | Fixed |
| The archive names a segment by the revision that one store listed, and may read it from another that is behind. It then keeps erased data | Reading | Open |
| A `.damaged` file stays until its segment is read again, if the store has a verified object of it | Reading. `erasure check` reports its age | Open |
| A segment's erasure revision has no checksum, so damage that raises it stops that file's erasure | Reading | Open |
| An expiry that is applied while index files are missing scans their listings, reloads the checkpoint and waits for all history | Reading. It needs `erasure.retention` | Open |

### Lost approvals

1. Site b is absent. A store of site a is rebuilt and then leads, so its journal starts after the end of site b's.
2. One segment is sealed between two leaders' deltas, and so reaches no log replica. Their journal and site b's state can still produce it (R4).
3. Site b returns. Its copy of the tail stalls for 2 s, and it falls back to a snapshot, which no longer had any segment.
4. The installation replaces the state at the base. Site b joins, and the log replicas trim.
5. Site a is destroyed before that segment is fetched.

Without the stall, all 8 seeds of the first probe kept every approval, and with it 5 lost one segment.

| Option | Assessment |
| --- | --- |
| Never abandon the copy of the tail | With dead log replicas, payments would wait for a standby that cannot join |
| Hold the base until the site has every segment | Too late: the installation has already replaced the state |
| Give the log replicas every segment of an absence | Deltas have gaps by design, after each new term and beyond their size limits |
| The snapshot includes the segments after the receiver's last one | Chosen, for a store that has state and whose site is absent or that holds the base. An empty store still joins early |

### A source without the files

That fix included only the files that the source had. Three more cases were later added to `StaleRebuildTest`:

| Case | Seeds of 4 that lost approvals | Fix |
| --- | --- | --- |
| The source is still fetching | 4 | It refuses a receiver that holds the base, and requests the files. The receiver resumes its copy of the journal meanwhile |
| The source has only cold objects | 3 | The same. It loads them, and keeps them while the receiver repeats its request |
| An empty store of the stale site joins first, and its stale store starts after the active site's loss | 3, in the test's first version | The log replicas keep the tail for it, up to 10 minutes. It also gave up the tail at once, because the witnesses have no base until the takeover's set is installed |

An export that finds a segment damaged and leaves it out is refused too, which no test shows. A receiver without the base is never refused, since a segment that is lost for good must not stop its join.

One order remains, by reading: the empty store joins, the stale store then installs a snapshot while the active site is alive, and that site is destroyed before either has fetched the tail's segments.
Closing it needs a base that advances only when the standby has the segments.

### A snapshot without keys

Transfers between stores refused a source that had index files to import, and the archiver's route did not. The archiver takes a snapshot at once
when its journal has a gap, which a skip can cause. Only the log replicas have index files, so a store restored from that snapshot could never have
told a new key from a known one, and would have refused both. The route now answers 503, and the archiver repeats it.

### What counts as a copy

The default target is `cold` in the data directory. It is the same copy as the local file, on the same disk, and nothing counts it twice. But a marker
stood for its object until the scrub reached it, at one object in 10 s, and the manual suggested mounting a volume there, which hides every object.
A lost object now makes the scrub continue without a delay. A partial loss is still found at the slow rate.

## What held

After the fixes, 60 stale, 40 cold and 80 default schedules passed. Reading alone found no fault in these:

- A log replica answers a key query only with every filter, and an answer belongs to one loaded state, whose backlog only shrinks.
- Index files import in any order, also across two deltas and a change of leader. That relies on no deferrable row being deleted and created again.
- A rewrite for erasure cannot mix two versions of a file: a local read keeps its open file, and remote blocks and whole files have checksums.
- An eviction needs the store's own verified object and an answer from the other site. A replica is removed only after its successor is whole.
- A shortened key filter tests a subset of the same bits, so it has no false negative.
- An incremental check resumes after a missing segment without counting a record twice, and its digest leaves out what erasure changes.

Not tried: real processes, an S3 service, an upgrade under load, a restore after a skip, and retention together with a skip.

## Changed tests

| Test | Verdict |
| --- | --- |
| `takesOverWithin30SecondsWhateverTheLengthOfTheTail` | Stricter: four lengths, with the same seed, disk and limit |
| `TailRetentionTest` | Stricter: the expected failure is now required to pass |
| `ColdSchedule` | Weaker than its first version: a run with a second takeover destroys no copy. The case is a documented exception to "a lost object never stops new payments". Such a run now damages files that have an object, and destroys objects once both sites are back |
| `ColdStorageTest.boundsTheLocalSegmentsByTheHotWindow` | It checks only followers, so nothing bounds a leader's files |
| `SealedSegmentsTest` | As strict. A damaged block must still never read as absent |
| `PaymentChecker`, "a key has one outcome" | As strict for outcomes and amounts. It also accepts a ciphertext that returns after its erasure |
