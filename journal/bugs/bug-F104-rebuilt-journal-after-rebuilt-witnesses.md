# F104: After `rebuild-witnesses` with rebuilt stores, new approvals existed at one site only

**Found by** a model-run tester, on real processes. None of 20 approvals was readable after the loss of the active site.

**Cause.** The candidate took the start of its journal for a base. That start was a snapshot beyond the standby's last entry, which only the lost witnesses could have told.

**Fix.** The journal records in its `ClusterRecord` that it starts at a snapshot, in the same write as that start, until a base reaches it. Such a store leads an adoption only with the other site, with a log replica that closes the gap, or after `retire-site`. Restored and generated stores write no such record.

**Tests.** Two cases of `HistoryRetentionTest`, with and without rebuilt stores. The script `segments/rebuilt-witnesses-rebuilt-journal` passes: the cluster approves nothing until the standby returns.

**Cost.** That wait, and one optional field in the journal and in the reports. A journal that 0.4.0 rebuilt has no record.
