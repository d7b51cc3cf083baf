# F8: acquirer duties followed each gateway's own file

**Found by.** A model-run tester of a7cef10.

**How it showed.** While the gateways listed the acquirers in different orders, some acquirers got no inquiry, void or close.

**Cause.** `AcquirerDuty` took the index in the local file.

**Fix.** From format 3 it takes the index in the view's list of acquirers, which is sorted and keeps retired entries, or a hash of the name for one without an entry. A hash for all was rejected, because it can put every duty on one loop. Below format 3 the local index stays, since old gateways use it.

**Test.** `AcquirerDutyTest` in `payments`. Its order cases fail without the fix.

**On real processes.** The script passes.

**Cost.** Adding an acquirer can move other duties once. The order must not change during the upgrade from 0.2.0.
