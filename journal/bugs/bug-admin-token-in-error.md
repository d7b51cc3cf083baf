# An error showed the admin token

**Found by** a model-run tester, on real processes. A second line in `admin.token` stopped the running archiver with an error that contained the token.

**Cause.** Only the token's length was checked. The HTTP client then refused the header, and quoted it.

**Fix.** `Secrets.readAdminToken` refuses anything but one line of printable ASCII, and names only the file. A running process keeps its previous token.

**Test.** `SecretsTest.refusesAnAdminTokenOfTwoLinesWithoutShowingIt`, which failed without the fix.

**Rerun.** The archiver kept running, and logged no token.

**Cost.** A token with other characters is refused.
