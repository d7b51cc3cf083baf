# A capture in doubt was never inquired about again

**Found.** By a model-run tester of [the fix for duplicated captures](bug-duplicated-capture-declined.md), on real processes. An acquirer answered a repeated capture
reference with HTTP 400, and failed inquiries for 12 s. All 18 captures stayed pending, with `capture_unresolved`, and no inquiry followed.

**Cause.** A gateway's rejection ended each later attempt without resolution. That fix exposed plain declines to it, since they are now in doubt.

**Fix.** The rejection of an attempt whose capture is in doubt leads to an inquiry, as its decline already did.

**Test.** The `REJECTED` case of `DeferredOperationTest.declinesACaptureWhoseDeclineWasLostAndWhoseRepetitionIsRefused` fails without the fix.

**On real processes.** In the tester's script, inquiries decided all 19 captures.

**Cost.** Each such attempt uses inquiries, and stays open for up to the visibility bound.
