# Contradictions in the manual

**Found by.** A model-run review of a7cef10, which listed 34 (Z1 to Z34).

**How they were decided.** Each was compared with the code, by reading. Where the manual narrows the brief, or the product breaks the stronger statement, the product has a bug, and the
stronger statement stays.

| Contradiction | Bug |
| --- | --- |
| Z1, Z20: refusals and errors beyond 30 s | 5.1 to 5.4 |
| Z2, Z3, Z13, Z14, Z32: extra charges and late voids | 1.1, 1.7, 1.9, 5.9, 6.4 |
| Z4, Z5: pending payments and retries after lost data | 1.4, 2.4, 3.3 |
| Z12: a capture without an exception | 3.1 |
| Z23: a close can cross a request | 5.8 |
| Z24: small merchants wait | 5.5 |
| Z26: a deferred refund's 202 | F55 |
| Z29: the inquiry limit after a cut | 5.13 |

The others were errors or omissions of the text, now corrected.

| Contradiction | What the product does |
| --- | --- |
| Z8 | An approval is lost only beyond the failure model's assumptions, or by a known issue. |
| Z9 | A recovery hold suspends voids for age, since the merchant may hold an approval that the ledger lost. |
| Z10 | Only an operator fails a refund whose attempts are voided. |
| Z11 | An unmatched void is watched until the next batch has settled. |
| Z15 | Simulator `a` has a list, and its close waits 7 s. |
| Z16, Z17 | No lease uses a wall clock. Cutoffs, age limits and expiries use the agreed time, which follows a step after 30 s to 10 minutes. |
| Z18 | Only the listed 4xx responses to a payment are final. |
| Z19 | An older release refuses a newer archive. |
| Z21 | Edges hold for 30 s, repeat a dead gateway's requests, and report a lost ingress. |
| Z25, Z34 | 408 is retryable, `idempotency_error` means a used key, keys are counted in bytes, and refunds can be listed by `charge`. |
| Z27 | The SDKs need only the base URL, within the listed differences from Stripe. |
| Z28 | A gateway that cannot reach the system shard keeps its last copy of the keys. Refusing instead would let one shard stop all payments. |
| Z30 | A replica that the scrub marks waits for a restart, because it may be the last copy of its other blocks. |
| Z31 | Power loss is tested in the simulator, and by hand. |
| Z33 | A new witness waits at most 2 s for reports. |

Three needed no change. Z6: the brief requires payments to continue without the standby, so the second copy must then be elsewhere. Z7: a capture is repeated under its reference, which
an acquirer's profile must reject as a duplicate, and a refund only after its void. Z22: the three figures are a formula and two measurements of it.

**Test.** None for the text. `OpenApiDocument` checks real responses against the changed OpenAPI file.
