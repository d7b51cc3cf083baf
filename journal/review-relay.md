# Review of the relay

A model-run review, by a reviewer that wrote none of the code. It found no way to send a call twice, to send it after its epoch, or to declare a sent call unsent.
The evidence is a reading of the code, and `bin/simulate 5000 300 relay`, which passed with 307 takeovers and 37,306 operations.

## Direct links are unchanged

| Refactoring | Compared with the earlier code |
| --- | --- |
| `LeaseHolder` | The same conditions, in the same order, for shares, revocation, a settings conflict and the stop report |
| `AcquirerReservation` | The same release on each path: overdue, granted and ungranted. The object now outlives its release, so a flag replaces the null. `relay_id` is 0, and adds no byte to an intent |

## The rules

| Case | Why it holds |
| --- | --- |
| A retransmitted or delayed call | `CallHistory` claims a reference once. A forgotten one counts as claimed |
| A restarted relay | Its id is new and random. It ignores calls for the old id, and a leader lists only intents that name the new one |
| A paused or cut-off relay | The lease and the deadline are checked right before the write. A pause between the two is the case of P5, as for a gateway |
| The deadline on the relay's clock | It counts from a status that had already arrived, less 2%, so it is never later than the gateway's |
| A removed relay, a switchover | A witness keeps each share until it expires or its holder has stopped, whatever the configuration lists |
| "Never sent" from a gateway | Only before the first transmission. Afterwards it reports an unknown result |
| "Never sent" from a relay | It claims the reference first, so a later copy is dropped |
| A restore | References skip ahead, and every node restarts. A relay that kept running could only drop calls, which leaves them in doubt |

## Not fixed

- A3 has one exception, found by reading and not reproduced. A gateway that has given up on a call still confirms the commit if the payment is already decided.
  The relay then drops a response that it has held for under a second, without offering it. The payment was voided, so P5 reverses a dropped approval.
- A relay ignores the call for an intent that it has refused, and returns no result. The gateway waits for its timeout, although the payment has failed.

## Not tried

Real processes, a slow relay, and a restore with relays.
