# The archiver stopped copying after a token rotation or a store's new address

**Found by** a model-run tester, on real processes.

**How it showed.** After either documented change the archiver logged one warning, kept running and archived nothing more. Only `archive_age_ms` showed it.

**Cause.** It read the admin token, `ca.crt` and the witnesses' addresses once, and the stores' addresses again only for an unknown name.

**Fix.** It reads them before each status request, which is once a second. It keeps the previous ones if a file is invalid, or has another authority or shard count
than the archive. A snapshot in progress continues on its connection.

**Test.** `ArchiverTest.followsARotatedTokenWithoutARestart` and `followsAStoreToANewAddressWithoutARestart` fail without the fix.
`doesNotFollowItsConfigurationFileToAnotherCluster` covers the refusal.

**Cost.** The configuration file is parsed twice a second.

**On real processes.** In the tester's script, one running archiver followed a new token and a store's new address, and its age stayed under 2 s. Replacing a witness was not run.

## After a replacement of the authority (K6)

**Found by** a model-run review, by reading.

**Cause.** Only a start recorded a new authority in the archive. Once the old one had left `ca.crt`, a running archiver refused every reread, and `run`, `verify` and `restore` refused the archive.

**Fix.** Each reread records the authorities in `ca.crt` if one of them is already recorded, as a start does.

**Test.** `ArchiverTest.followsAReplacedAuthorityWithoutARestart` fails without the fix.

**On real processes.** One archiver followed a new authority and then a new token. Its age was 1.3 s, and `verify` accepted the archive with only the new authority. Without the fix the age was 19 s, and `verify` refused it (one run each).

**Cost.** None.
