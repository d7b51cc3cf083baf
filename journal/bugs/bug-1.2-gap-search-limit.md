# 1.2: the search misses approvals at an acquirer without a list

**Found by** review. **Open in part.**

**Cause.** Such an acquirer answers only about one reference at a time, so the search must end somewhere: 128 references after the last that any acquirer shows.
After a lost skip the next reference is one of 2^31, which takes months to ask about. It also gives up a reference that the acquirer keeps refusing.

**Fixed.** Any [far reference](bug-f27-lost-hold-hides-gap.md) is now searched around. `reconcile --search ID` starts a search at an id from a merchant's
records, also one that was skipped, so that every approval that a merchant holds can be listed and adopted. Before, it could not be adopted at all.

**No fix exists for the rest,** given the references that releases have issued. The checker's `GapSearchLimits` stays.

- *A long run.* A search that ends has asked about finitely many references. Stored cards, key claims and unsent payments use references and leave
  no trace at any acquirer, and the archive does not bound their number. So a history with enough of them, and then one sale, gives every answer that the history
  without that sale gives. A higher limit only moves the boundary, and lengthens every hold.
- *A lost skip.* The same argument holds, with a run of at least 2^31 references.
- *A reference that the acquirer refuses.* The inquiry is the only source. Waiting for it would stop the search, and all that waits for the search, for good.

**Tests.** `GapSearchTest.searchesFromAReferenceThatOnlyAMerchantHas`. `findsASaleThatFollowsALongRunOfUnreportedReferences` is expected to fail.

**Rerun.** On real processes the search for a recorded id was refused. A search that finds an approval ran only in the simulator.

**Cost.** Format 3: a command, a request and an option. 128 inquiries for each id.

## Check of the argument

A model-run check, by reading, found that it holds for references that are already issued, and for a reference that the acquirer refuses. It does not hold for future ones, which Lantern chooses:

- A skip is one of 2^31 counts only because `GapRecorder` draws it. A skip to a sequence number that follows from the recovery's time would leave few candidates. It would rely on the clock to keep references distinct.
- A leader could bound the run, by sending nothing to an acquirer without a list after 128 references that no acquirer has confirmed. That needs a way to continue when no other acquirer can take the request.

Neither was built.

## Why they were not built later either

Both were examined by reading and arithmetic only.

- *A skip that follows from the time.* Two recoveries in one time slot would reuse references, so a slot must be about a minute. Each candidate needs 128 inquiries, so a day between the archive and
  the restore costs 184,000 for each shard: over 7 hours for 12 shards at 80 a second. A wrong clock would also reuse references, and no other safety rule depends on one.
- *A bounded run.* At 1,000 payments a second in a shard and 2 s at the acquirer, 2,000 references are always unconfirmed, so the rule would exclude acquirers without a list at any real load.
  Counting sent references in place of confirmed ones proves nothing. When only such acquirers are available, the rule would refuse every payment for good. That trades ordinary checkouts for a case of a restore that `reconcile --search` covers.
