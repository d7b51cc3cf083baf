# F182: A log replica that left an in-sync set lost its deltas

**Found by** a model-run benchmark at the limits. A shard copied its journal for 46 s in place of a delta.

**Cause.** The log replica discarded its log at once, and the next cleanup deleted every delta whose end was not in the log.

**Fix.** From format 5 it keeps a log with which it can rejoin, until both sites state that they have that history (R8) or a site is retired.

**Tests.** `HistoryRetentionTest`, and the planted bug `DISCARD_AN_EXCLUDED_TAIL`. The benchmark was not repeated.

**Cost.** An excluded log replica keeps its journal for longer. A candidate still does not prefer the log replica with the longer delta.
