# 5.3: repeated takeovers fill the acquirers' caps

**Open,** at a later takeover than before.

**Found by.** A model-run test of [eight takeovers in 105 s](acquirer-routing.md#several-takeovers-in-a-row), with refusals from the sixth.

**Cause.** Each takeover at peak puts up to 24,000 payments in doubt, and inquiries decide 470 a second. The cap (P7) also counted a payment's inquiry
and its reversal in sequence, although their limits are independent.

**Change.** At a terminal-capture acquirer they now overlap, so the lower limit decides. With the simulators' profiles the sum of the caps rises from about 161,000 to 182,000.
Hosts keep the old cap. The other 11,000 would lengthen their inquiries from about 315 s to 410 s, further beyond a drain margin of 300 s, after which a host settles by itself.

**What the limits leave.** All 500 inquiries a second for the whole 10 minutes decide 300,000 payments, or 12.5 takeovers. Takeovers 15 s apart add 1,600 a second, which is also more than
the inquiries and the 850 reversals together. So no cap admits a longer series and still asks about each payment, or even voids each, in time. The only alternative
is to fail payments that the acquirer approved and leave their voids queued without a bound. At a host those would settle, so Lantern refuses instead.

**Test.** `WeightedRouterTest.hasRoomForThePeak30SecondsAfterNineTakeovers` fails without the change. The case with twelve is an expected failure. That class's cap and drain rate follow the new formula, and a case for
a host keeps the old cap.

**On real processes.** One run at 960/s with 8% of the limits, 2 s at every acquirer, and kills at 0, 17, 35, 53, 69, 89, 111 and 154 s. The 6,883 refusals came after the seventh and the eighth, and
the longest outage was at most 11 s. No payment that an acquirer had approved failed, and the slowest of those was decided after 365 s. Six that never reached `f` were voided after 480 s.
The busy machine spaced the faults more widely than in the first test, so the two runs do not measure the gain. Settlement was not closed.

**Cost.** Up to a third more payments in doubt at a terminal-capture acquirer, for which a close then waits.
