# F103 and F108: a cold object that could not be read counted as a copy

**Found by:** a model-run tester, on real processes and once with SeaweedFS.

**How it showed:** one object of the standby got status 500 for every read. The status stayed `fully_replicated`, and after the loss of the other site 20 of 20 approved sales got 503.

## Cause

- Only `NoSuchKey` and a wrong digest withdrew an object's verification. Any error was an outage, for ever.
- A file that came from the *other site* was marked as a cache, and so was deleted 10 s later without an upload or a confirmation. A deleted bucket lost the last copy in the same way.
- Only the scrub found a deleted object, which can take a week (F108).

## Fix

- After a failed read, `ColdReadFailures` reads a name that does not exist. An object that has failed three times over 5 s, while those probes succeed, counts as corrupt: it is withdrawn, fetched and written again.
- If the probe fails too, the service is down. The store then confirms no object to another node, and reports its evicted segments as unreachable.
- Only a file from the store's own object is a cache.
- Each replica compares a listing with its verified objects every ten minutes, and reads those that the listing lacks.

Withdrawing every object that fails, without the probe, was rejected: an outage of minutes would have copied the whole history to the local disk.

## Tests

In `ColdStorageTest`, each of these fails with its guard removed: `replacesTheObjectsThatFailEveryReadWhileTheServiceResponds`, `keepsTheFilesOfTheOtherSiteThatItReadDuringAnOutage`,
`reportsTheEvictedSegmentsAsUnreachableDuringAnOutage` and `findsADeletedObjectInTheListingAfterAStart`. In the `cold` schedules, half of the damaged objects are now unreadable.

The script `public/unreadable-cold-object-counts-as-copy` passes (one run): the object was written again after 9 failed reads, and all 20 sales survived.

## Gaps in the first fix

A model-run tester showed two. The status ignored the unreachable segments; `fully_replicated` now requires that there are none.
And a store still deleted a file on the other site's confirmation while its own cold storage was down. It now keeps the file, unless its disk is nearly full.

## Cost

A listing of each shard's objects every ten minutes, and a probe each second during an outage. While a site's cold storage is down, the segments that it reads from the other site stay on its disk.

## Still open (F108)

An object that is listed but corrupt or unreadable counts until a request or the scrub reads it. A log replica never verifies the files of a tail after it has written them.
