# F114: `Stripe-Context` was ignored

**Found by** a model-run tester, with the script `public/stripe-context-ignored`.

**Symptom.** A platform sent a sale with its own key and a seller's id in `Stripe-Context`. It got 200, and the platform's balance got the sale.

**Cause.** `HttpRefusal.findForHeaders` knew only `Stripe-Account`, the header that older SDKs send for the same purpose.

**Fix.** Both headers get 400 in each of the three parsers. `findForHeaders` now holds the names for HTTP/1.1 and HTTP/2. No attempt failed.

**Tests.** `MerchantListenerTest.refusesARequestInAnotherAccountsContext`, and a case of `PlainRequestTest`.

**Cost.** A program that sends the header gets 400, and must use that account's key.

**Rerun.** The script passes: status 400, and no balance changes.
