# An export's time is proportional to the stored bytes

A model-run tester's `ledger export` of 57,000 payments with 72 KB of metadata each did not end in 180 s. It was slow, and not stuck, by this measurement
of two shards on a busy machine (one run):

| Payments with 72 KB of metadata | 0 | 1,000 | 2,000 | 4,000 | 8,000 |
| --- | --- | --- | --- | --- | --- |
| Seconds | 1.8 | 4.3 | 10.3 | 16.2 | 36.2 |

Every export was complete. At 4.3 ms for each payment, 57,000 take about 250 s; that size was not repeated. Stores pass records on undecoded, in pages of 384 KiB, so the metadata crosses the network although no line contains it.
Nothing was changed.
