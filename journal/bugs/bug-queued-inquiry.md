# A sale failed and settled while its inquiry was queued

**Found by** a model-run tester, as settlement seed 6000173 of release 0.3.0. At 5 inquiries a second a sale waited behind the backlog of a restore, its host settled it, and it failed at its deadline.

**Cause.** The list was read only for operations whose inquiries had failed. One that was never sent had no failure.

**Fix.** The list is also read for an operation whose next inquiry has been due for 10 s. A shorter delay would read it after every takeover for payments that an inquiry decides moments later.
An inquiry is the better source: it has the approval code, and it decides declines too.

**Test.** `QueuedInquiryTest` has 600 sales in doubt at one inquiry a second, and fails without the fix. The seed passes on release 0.3.0 with the fix applied.

`VoidPriorityTest`'s case with 660 authorizations in doubt expects voids of the sales behind them, which the list now approves. It keeps its assertions, and the list is rejected until the first void.
A new case beside it has the working list.

**Cost.** After a takeover whose backlog lasts over 10 s, the recent end of each host's list is read every 10 s until that backlog is gone. That was not measured at peak load.
