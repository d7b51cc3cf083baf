# F133: After `--forget-keys`, one webhook halted every gateway

**Found by** a model-run tester, with `recovery/forget-keys-halts-gateways`.

**Symptom.** A customer was stored under a card key that was then lost, and its webhook was still due. After `rebuild-witnesses --forget-keys`, the gateways halted 11 times in 90 s.

**Cause.** `PersonalData` threw for any content that it could not decrypt, and an exception on the webhook client's thread is fatal. The process ended before it recorded a failure, so the delivery stayed due.

**Fix.**

- An event that cannot be rendered is a failed delivery, and raises `LanternUnreadableRecord`.
- Content under a forgotten key reads as erased, so lists, events and detachments work, and such a card is refused for payments. A key is forgotten if neither the gateway nor the witnesses' settings have its id.
  A key that only this gateway lacks is still an error, because an update would otherwise overwrite the customer with empty content.
- A new key can get a lost key's id, since `card-key add` works offline. The rebuild therefore records its epoch. A wrong tag reads as erased only for a record of an earlier epoch, and only if the gateway's key
  does not contradict the recorded one. A later record with a wrong tag is still an error.

**Rejected.** Reserving the lost ids: the rebuild runs on a witness, which has no card keys. For the unsent void of F130, sending the reversal without a card number: the acquirer can answer that it matches
no original, and the void would then count as complete.

**Tests.** `ForgottenKeyTest`, `ForgottenCardTest`, `HttpWebhookSenderTest`.

**Rerun.** The script passes: no gateway exits, and 90 of 90 new payments are approved.

**Cost.** One optional field in the witnesses' settings, and no format. After a rebuild with `--forget-keys`, content from before it is decrypted twice. If 0.4.0 did that rebuild and the id was reused,
reads of such content get 500 until the rebuild is repeated.
