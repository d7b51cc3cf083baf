# The archiver stored another cluster's snapshot

**Found by** a model-run tester, on real processes.

**How it showed.** `backup run` against a newly initialized cluster with the same secrets kept running, and stored that cluster's snapshot once one was due. `backup verify` passed,
and a restore had 40 of 60 archived approvals and 20 foreign payments.

**Cause.** Snapshots did not depend on the comparison of entries, which is retried while the cluster is behind the archive.

**Fix.** A shard's snapshot starts only while the last read of its entries has succeeded.

**Test.** `ArchiverTest.takesNoSnapshotOfAClusterThatDoesNotContinueTheArchive` fails without the fix.

**On real processes.** In the tester's script the restore had all 60 approvals, and no foreign payment.

**Cost.** No snapshot of a shard starts while its leader cannot be read. Against a cluster that is behind, the archiver still only retries, and the archive's age grows (K6). That has no expected-failure test.
