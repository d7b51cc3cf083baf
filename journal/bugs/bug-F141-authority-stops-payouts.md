# F141: replacing the certificate authority stopped every payout run

**Found by:** a model-run tester, on real processes.

**How it showed:** after the documented replacement between two daily runs, `payout run` exited with "belongs to another cluster".

**Cause:** the output directory is bound to the authority like a node's directory, but is opened only once a day, and so missed the time in which `ca.crt` had both certificates.

**Fix:** the directory records the new authority if the cluster's last run has the directory's random id. Another cluster's directory is still refused.

**Test:** `PayoutDirectoryTest.followsAReplacedAuthorityOnlyIfTheClustersLastRunNamesIt`. The script `payouts/authority-replacement-stops-payouts` passes (one run).

**Cost:** one more read of the payout state for each run. If the cluster has no run at all, or a restore has lost every run, the error and its advice remain.
