# `init` replaced the authority's key when `ca.crt` was missing

**Found by.** A model-run tester of this round, by reading.

**How it showed.** In a test, the key changed.

**Cause.** A missing certificate was taken for a new cluster.

**Fix.** `init` refuses if the key exists and a node has a certificate.

**Test.** `SecretsTest.keepsTheAuthoritysKeyWhenItsCertificateIsMissing`.

**On real processes.** Not run.

**Cost.** None.
