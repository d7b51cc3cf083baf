# Six faults of the operator's tools

**Found by:** A model-run review, by reading. None changes a format.

| Fault | Cause and fix | Test | On real processes |
| --- | --- | --- | --- |
| A malformed response at a site's merchant address would halt all three witnesses | The JDK's client throws `IllegalArgumentException` for `Content-Length: abc`. The probe now counts that as a response | `IngressProbeTest`, seen to fail without the fix | Not run |
| `rotate-key --revoke-old` could commit after it had failed, and nobody had the key | It and `merchant create` print the key if the result is unknown | `ConcurrentImportTest` | With a frozen gateway it printed the key and exited with 1 |
| `ledger check` waited 24 hours for a gateway that froze | The client pings a node during any request, and leaves it after three failed pings | `AdminServerTest` | It failed after 37 s, and named the gateway |
| An import of 100 MiB exceeded the body limit of 128 MiB as JSON | The body is parsed as a stream, up to 384 MiB | `AdminServerTest`, seen to fail without the fix | Not run |
| `--wait-healthy` passed while the retired site was the active one | It tests for a retired site | `SteadyHealthConditionTest` | Not run |
| `LanternPaymentsRefused` ignored the edges' own refusals | It has a second term | `AlertRulesTest`, with promtool | Not run |
