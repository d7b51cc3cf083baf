# 5.3: repeated takeovers fill the acquirers' caps

**Open.** A higher cap was tried, and removed again.

**Found by.** A model-run test of [eight takeovers in 105 s](../acquirer-routing.md#several-takeovers-in-a-row), with refusals from the sixth.

**Cause.** Each takeover at peak puts up to 24,000 payments in doubt, and inquiries decide 470 a second. The cap (P7) also counts a payment's inquiry
and its reversal in sequence, although their limits are independent.

**Attempt.** At a terminal-capture acquirer they overlapped, so that the lower limit decided. With the simulators' profiles the sum of the caps rose from about 161,000 to 182,000.
Hosts kept the old cap. The other 11,000 would lengthen their inquiries from about 315 s to 410 s, further beyond a drain margin of 300 s, after which a host settles by itself.

**Why it was removed.** A model-run tester noticed that the fix of 5.13 slows the calls to a distant acquirer, which the cap does not know. By the formulas, a full backlog at the higher cap
reaches the 8-minute void from a round trip of about 90 ms, and at today's cap from about 145 ms. That fails approved payments, for a gain of one takeover. A cap that follows the measured
round trip needs that figure at the shard leaders, and was not tried.

**What the limits leave.** All 500 inquiries a second for the whole 10 minutes decide 300,000 payments, or 12.5 takeovers. Takeovers 15 s apart add 1,600 a second, which is also more than
the inquiries and the 850 reversals together. So no cap admits a longer series and still asks about each payment, or even voids each, in time. The only alternative
is to fail payments that the acquirer approved and leave their voids queued without a bound. At a host those would settle, so Lantern refuses instead.

**Test.** `WeightedRouterTest.hasRoomForThePeak30SecondsAfterTwelveTakeovers`, an expected failure. The case with five passes.

**On real processes.** The higher cap had one run at 960/s with 8% of the limits, 2 s at every acquirer, and kills at 0, 17, 35, 53, 69, 89, 111 and 154 s. The 6,883 refusals came after the seventh and the eighth, and
the longest outage was at most 11 s. No payment that an acquirer had approved failed, and the slowest of those was decided after 365 s. Six that never reached `f` were voided after 480 s.
The busy machine spaced the faults more widely than in the first test, so the two runs do not measure the gain. Settlement was not closed.
