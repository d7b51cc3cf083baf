# Small leads of a model-run review

| Lead | Result |
| --- | --- |
| VED is refused | Fixed. `CurrenciesTest` fails without it, and a cluster approved a payment. A node of 0.2.0 prints its major units without decimals |
| A host name with an underscore prints a stack trace | `Endpoint.toHttpsUri` now names the host in a plain error; `EndpointTest`. The JDK's HTTP client cannot use such a name. Not run on a cluster |
| An RSA-PSS key is refused | [Fixed](bug-y17-rsa-pss-keys.md) |
| stripe-java's auto-paging throws with `ending_before` | No fault of Lantern. `PagingIterator` of 31.1.0 keeps the parameters and adds `starting_after`. The range between the two is the page's own end and its cursor, which is empty, so accepting both would silently cut the list short |
| `void_refused` by reference stays open after a void by id succeeds | Not changed, by reading. The void by id reverses one known approval, and the one by reference also covers a copy that nobody has seen (P5). The acquirer still refuses it, so the exception is true, and an operator ends it |
| An edge repeats a request that precedes a rejection for about 6 s | Not changed. The answer is right, only late |
| A rejection at the gateway is not fenced, as for a card that expires between two attempts | [Fixed](bug-reused-key-with-invalid-parameters.md) with A39 |

**Leads that were not followed.** Model-run testers saw or read these on the last commits:

- A restore that leaves the only log replica and one standby store down stalls until they start. It was seen twice, and the manual starts every node.
- `ledger check` and `ledger export` take minutes for tens of thousands of payments with 72 KB of metadata. The export's time is proportional to the bytes.
- No takeover follows if only the active site loses one host, whose strays can then settle. This is from reading.
- A restarted leader gives an operation that is over 10 minutes old another 8 minutes. This is from reading.
