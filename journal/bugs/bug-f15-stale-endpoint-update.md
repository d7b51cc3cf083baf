# F15: a paused gateway undoes a later update of an endpoint

**Found.** By a model-run tester, on real processes. After a pause of about 1 s, confirmed updates were reverted.

**Cause.** The resumed gateway took the failed compare-and-set for an ordinary conflict, and applied its change again.
Nothing recorded that the call had been executed. A late creation revived a deleted endpoint in the same way.

**Fix.** From format 3, the command that changes the endpoints also stores a `WebhookEdit` under the update's key, or
else under the edge's call id. Every attempt looks it up, also after a conflict, and is answered from it. A list of
recent keys inside the merchant's record was rejected: it would expire, and every read would carry it.

**Test.** `WebhookEditTest`, all of which failed without the record.

**Rerun.** 0 of 10 and 0 of 30 endpoints were reverted, in the two scripts.

**Cost.** A new table in the system shard, with one record for each change, kept for good. An update that changes
nothing is now written. The fix starts when the upgrade to format 3 has finished.

A repeated creation through an edge is written too, so that its own delayed attempt revives nothing. A tester measured
3.7 s for 20 simultaneous repeats, because each took a version. An edit that changes nothing now checks the version without
raising it. `simultaneousRepeatsOfACreationAllSucceed` failed before, and on a cluster the slowest of 20 took 0.5 s.

**Limits.** A direct request without a key has no identity, and neither has a direct deletion. Its client got no answer,
so it may take effect late.
