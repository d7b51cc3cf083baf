# 6.1: `TakeoverIT` fails now and then (open)

**Found by.** CI, before a7cef10: site b took over, but the test found no takeover gap.

**What is established, by reading.** `Timeline.getTakeoverGap` returns nothing exactly when the *last* second of the history is not timely. It says
nothing about the seconds before it, so "no following second was timely" misdescribed the failure. `assertServedAgain` keeps only the payments that were due before
the repair, so that last second has the faster part of 200 payments. With fewer than 100, one payment with over 500 ms added fails the test.

**Not established.** What delayed that payment, about 5 s after the takeover. It has never been reproduced, and its logs are gone. The failure's message prints the
late count and the generator's scheduling lag for each second, which would separate a starved generator from a fault of the product.

**Fix.** None. The test is unchanged.
