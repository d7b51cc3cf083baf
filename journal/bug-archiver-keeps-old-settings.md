# The archiver stopped copying after a token rotation or a store's new address

**Found by** a model-run tester, on real processes.

**How it showed.** After either documented change the archiver logged one warning, kept running and archived nothing more. Only `archive_age_ms` showed it.

**Cause.** It read the admin token, `ca.crt` and the witnesses' addresses once, and the stores' addresses again only for an unknown name.

**Fix.** It reads them before each status request, which is once a second. It keeps the previous ones if a file is invalid, or has another authority or shard count
than the archive. A snapshot in progress continues on its connection.

**Test.** `ArchiverTest.followsARotatedTokenWithoutARestart` and `followsAStoreToANewAddressWithoutARestart` fail without the fix.
`doesNotFollowItsConfigurationFileToAnotherCluster` covers the refusal.

**Cost.** The configuration file is parsed twice a second. Replacing the authority still needs a restart, which records the new one in the archive.

**On real processes.** In the tester's script, one running archiver followed a new token and a store's new address, and its age stayed under 2 s. Replacing a witness was not run.

**Still open, by reading.** An archiver that misses that restart keeps working while `ca.crt` holds both authorities. Once the old one is removed, it refuses every reread, and so follows no
later token or address. `run`, `verify` and `restore` then refuse the archive until the old certificate is added again. This has no test.
