# 1.11, 2.4 and 4.4: what a restore cannot recover

**Found by** review and the audit. **Open.** After both sites are lost, three sources remain: the archive, the acquirers' lines (kind, reference,
transaction id, amount, currency) and the merchants' records. A restore that sees the same three cannot tell two lost histories apart.

| Lost | Why no fix exists |
| --- | --- |
| A revocation of an API key (4.4), a new merchant | They were only in the system shard's journal, and reach no acquirer. Revoking every key at a restore would stop all merchants. |
| The first response to an adopted key (2.4), the card, metadata and time | No line has them, and without the fingerprint a retry cannot be told from another request. An invented 200 would be a wrong answer. |
| The position of a list cursor (2.4) | It is the object's creation time. |
| Declined payments, and authorizations that were canceled in the gap | A list has only what is live, and no line names a merchant. |
| A cancellation whose void was not yet sent | The acquirer has seen nothing. |
| The authorized amount of a partly captured payment, and a capture's event id | The line has the captured amount, under the authorization's reference. |

Only a synchronous archive would keep these, and then the archiver's loss would stop payments.

**Possible, and not tried for lack of time:** finding a cancellation whose void was sent, by an inquiry about every open authorization; adopting a captured duplicate in place
of the approval that the ledger holds; and posting an adopted refund in the batch that settled it. No test shows these three, or 4.4. `AdoptionTest` has expected failures for the authorized amount and for 2.4.
