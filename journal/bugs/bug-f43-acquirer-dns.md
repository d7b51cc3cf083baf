# F43: a failed DNS lookup was kept for ever

**Found by.** A model-run tester of a7cef10.

**How it showed.** A gateway that started during a DNS failure never reached its acquirers.

**Cause.** The connector stored the unresolved address.

**Fix.** `AcquirerAddress` resolves again on a background thread after each failed connection, and keeps the last good address.

**Test.** `AcquirerAddressTest`, which fails without the fix.

**On real processes.** The script passes.

**Cost.** One thread in a gateway.
