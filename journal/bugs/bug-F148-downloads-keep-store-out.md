# F148: Any download kept a store out of the in-sync sets

**Found by** a model-run review of the code.

**Cause.** Every `FileDownload` marked the store as rebuilding, also one that only served a read while its cold storage was down.

**Fix.** A segment download marks a rebuild only if the replica lacks history. This covers only the first half of F148: a leader that cannot commit still gets its shards back.

**Tests.** `ReplicaEligibilityTest`. No script exists.

**Cost.** None known.
