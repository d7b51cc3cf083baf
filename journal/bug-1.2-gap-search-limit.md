# 1.2: the search misses approvals at an acquirer without a list

**Found by** review. **Open in part.**

**Cause.** Such an acquirer answers only about one reference at a time, so the search must end somewhere: 128 references after the last that any acquirer shows.
After a lost skip the next reference is one of 2^31, which takes months to ask about. It also gives up a reference that the acquirer keeps refusing.

**Fixed.** Any [far reference](bug-f27-lost-hold-hides-gap.md) is now searched around. `reconcile --search ID` starts a search at an id from a merchant's
records, also one that was skipped, so that every approval that a merchant holds can be listed and adopted. Before, it could not be adopted at all.

**Open.** Without that id nothing reports the approval, and the checker's `GapSearchLimits` stays.

**Tests.** `GapSearchTest.searchesFromAReferenceThatOnlyAMerchantHas`. `findsASaleThatFollowsALongRunOfUnreportedReferences` is expected to fail.

**Rerun.** Not repeated on real processes: two runs of a new script were invalid before the restore, because it could not keep its refunds pending.

**Cost.** Format 3: a command, a request and an option. 128 inquiries for each id.
