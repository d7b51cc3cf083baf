# F27: a lost hold hid the gap at an acquirer without a list

**Found by** a model-run tester: `reconcile` omitted all 13 approvals at `c`, of 60.

**Cause.** The lost history had skipped over 2^31 sequence numbers. A listed reference that far from every gap extended none.

**Fix.** Such a reference gets an inferred gap around it, which grows in both directions (`JournalGaps.coverLostSequence`). The shard
also moves its sequence past any lost reference that lies ahead, and not only past an adopted one.

**What remains.** If no acquirer with a list has any of a shard's operations after the lost skip, nothing shows where they are.
That is [1.2](bug-1.2-gap-search-limit.md), and `reconcile --search` finds them from one id.

**Tests.** `GapSearchTest.searchesAroundAReferenceThatFollowsALostSkip` and `assignsNoReferenceBelowALostOneThatIsNotAdopted`.

**Rerun.** `reconcile` listed all 60, of which 12 at `c`, and all settled.

**Cost.** Format 3. A few hundred more inquiries for each shard that had a lost skip.
