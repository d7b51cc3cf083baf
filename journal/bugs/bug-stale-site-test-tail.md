# `StaleSiteTakeoverTest` depended on the size of a random tail

**Found by:** CI.

**How it showed:** The takeover with 128 shards took 7.5 s, below the test's lower bound of 8 s. That bound only shows
that the copy is long.

**Cause:** The test, not the product. Its 90 s of payments come from the simulator's shared random stream, so any change
in the number of earlier draws changes the tail. It had 135,547 bytes in 0.2.0, which took exactly 8.0 s, and 126,546
bytes now. With eight offsets of the stream, a build that still had the tail of 0.2.0 took 7.75 to 11.0 s, twice under
8 s. A build with the smaller tail took 7.5 to 9.25 s, three times under 8 s.

**Fix:** The seeds, the bounds of 8 and 15 s and the requirement of one term are unchanged. Payments now continue past
the 90 s until the tail has a stated size: 150,000 bytes with 128 shards, which took 8.5 to 9.75 s with four offsets, and
120,000 bytes with 72 shards, where 0.2.0 had 122,393. With 150,000 bytes the second case took 12.25 to 15.0 s, too close
to the upper bound.

**Test:** Both cases pass.

**Cost:** None in the product.

A second reviewer checked the replacement, and accepted it.
