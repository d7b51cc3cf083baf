# 4.5: documented weaknesses

**Found by.** Earlier model-run reviews.

**Dependencies.** The YAML parser was updated for F39. On 2027-01-09, `versions:display-dependency-updates` listed newer stable releases of only two libraries that are shipped: Netty's
BoringSSL binding, which follows Netty's own choice, and the Corretto provider. The makers' advisories cannot be opened from the build machine, so no fault of either is known or ruled out.

The rest break no promise, and a remedy for each would be a new security feature.

| Weakness | Why it stays |
| --- | --- |
| Card numbers in garbage and off-heap buffers | Reading them takes access to the process's memory, which also holds the card keys. |
| `hmac.key` cannot be rotated | Idempotency keys never expire, and a fingerprint cannot be recomputed without its request. |
| An audit record takes any user name | The record also has the client's address, and only a holder of the admin token can write one. |
| A webhook can reach a node with a public address | Such a node is reachable without Lantern too. Its peer port needs a certificate, and its admin commands a token. |
