# F173: the example shop charged twice, and the card field could hang

**Found by:** a model-run tester, in Chromium.

| How it showed | Cause | Fix |
| --- | --- | --- |
| A reload during a payment led to two settled charges | Each load created an order | The order's id is in the page's address, and is the PaymentIntent's idempotency key |
| "Pay with visa" charged a card that another tab had saved | The server read the newest card again | The page sends the id of the card that its button names |
| "Paying…" stayed after 3 s offline | One failed request ended the page's loop | Each request to the shop is repeated, and the page says so |
| A frame that did not load never gave a result | `sendCommand` had no timeout | It waits 10 s for the frame before it sends anything, and 130 s for the result. The frame's requests end at its deadline |
| Enter submitted twice | `requestSubmit` ignores a disabled button | Enter does nothing while the default button is disabled |
| Full-width digits were dropped, and an error vanished at the next input | | The text is normalized, and only the edited input's error is cleared |

**Test:** `StripeSdkIT.theExampleShopChargesEachOrderOnceToTheCardThatTheShopperChose`, in Chromium against a real cluster. It does not cover Enter or the vanishing error.

**Cost:** one more test cluster in CI.
