# Y17: a merchant key of the type RSA-PSS was refused

**Found by.** A model-run review, by reading.

**How it showed.** An edge or gateway did not start.

**Cause.** The check of a key against its certificate gave the signature no parameters, and BoringSSL has no `rsa_pss_pss` signature scheme.

**Fix.** The JDK's TLS serves such a key, and the warm-up's client uses it too. Other keys keep BoringSSL. Only TLS 1.3 is offered:
it defined these schemes, and under TLS 1.2 the JDK would let a client renegotiate on a request loop.

**Test.** `RsaCertificateTest`, with an unrestricted key and one that is restricted to SHA-384. Those three cases fail without the fix.

**On real processes.** With a key from `openssl req -newkey rsa-pss`, 100 payments over HTTP/1.1 and 50 over HTTP/2 were approved, and as many after site a was killed. The standby warmed up.

**Cost, for these keys only.** An idle connection took 7.2 KB of an edge's heap, where the connection limit assumes 4 KiB. Nodes do not resume each other's sessions.
Clients built on BoringSSL cannot connect, and `lantern load` is one. The handshake rate was not measured.
