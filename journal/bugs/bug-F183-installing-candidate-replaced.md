# F183: The witnesses replaced a candidate that was installing its delta

**Found by** a model-run benchmark at the limits, which had 19 replacements for "cannot obtain the adopted log".

**Cause.** The election waits for the installation, and an appointed store without an election reported a failed candidate.

**Fix.** It reports a candidate for up to 10 s.

**Tests.** `HistoryRetentionTest`. The benchmark was not repeated.

**Cost.** A hung installation delays the next candidate by 10 s. The rarer replacement for "makes no progress", when acknowledgements queue behind downloads, is unchanged.
