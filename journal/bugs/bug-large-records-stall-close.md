# Large records stopped the close at every terminal-capture acquirer

**Found by** a model-run tester, on real processes and without a fault.

**How it showed.** After one merchant had stored 8,000 payment methods with 100 KB of metadata each, no batch was uploaded, and no exception was raised.

**Cause.** One request read eight pages of 512 records, here 400 MB. It timed out after 5 s, and its repetitions slowed each other.

**Fix.** A leader ends its response within a page once it has read 1 MiB of that page. The gateway joins the pieces, so the pages and the uploaded parts are the same as before, also beside
release 0.2.0. Settlement reports read pieces too. By reading, `ledger export` and `ledger check` already limit their bytes.

**Test.** `LargeRecordBatchTest` fails without the leader's limit, and also without the joining.

**Cost.** One round trip within the site for each 1 to 3 MiB of such records. A close still reads all of them, once for each terminal-capture acquirer.

**The check of an acquirer's list** reads the record of each listed authorization, about 2,000 in one request, and was left as it is. On real processes, a close with 9,099 authorizations of 70 KB of metadata each in one shard
ended after 2.8 s, and the slowest status request meanwhile took 0.4 s (one run, with the records in the page cache).

**On real processes.** In the tester's script, on a busy machine, the close ended after 42 s. It had not ended after 90 s.
