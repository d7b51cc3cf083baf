# F46: a key that was not the certificate's passed the health check

**Found by.** A model-run tester of a7cef10.

**How it showed.** Every handshake at the edges failed, while the status said that payments were served.

**Cause.** Only RSA keys were compared with their certificate.

**Fix.** Reading any key signs and verifies a few bytes. Text outside the PEM block, as from `openssl pkcs12 -nodes`, is now ignored.

**Test.** `SecretsTest.refusesAnEcdsaKeyOfAnotherCertificate` and `readsAKeyBelowTheAttributesThatOpensslPrints`. Both fail without the fix.

**On real processes.** The script passes: the rolling restart stops at the first edge.

**Cost.** One signature for each key that a process reads.
