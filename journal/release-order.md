# The order in which an edge releases a takeover's backlog

## Problem

A takeover with a retry storm cost 1.2 to 2.3 s of failed checkouts, where one without retries costs 0.9. Held calls took turns with new ones, and the new ones
left in fair order by merchant. Fair order gives small merchants no wait, so the largest merchants bear the whole backlog. Their calls pass a checkout's 3 s
while the mean wait is far below it.

## Options

All in simulated time, on the twelve shapes of `FloodTest`'s seeds 101 to 112. A gap of 1.8 s is followed by 4 s in which retries triple the merchants' traffic.
A retry costs as much as a payment there, and payments in doubt are not modeled. The figures are the mean seconds of late checkouts.

| Order | Payments and retries at 1.0 x capacity | 1.4 x | 2 x | Late payments after a gap at 0.6 x, without retries |
| --- | --- | --- | --- | --- |
| Turns and fair order | 0.046 | 0.997 | 2.07 | 23 |
| Held calls first for 1.5 s | 0.055 | 0.997 | Not run | 0.5 |
| **Arrival order while the oldest call is under 2.6 s** | 0 | 0.008 | 1.72 | 0 |

- **A wrong guess:** that the held calls were the late ones. In a storm, the late ones are the large merchants' new calls.
- Once the oldest call is too late, arrival order would make every call late. So fair order returns.
- With one merchant's flood right after the takeover, that return came too late for 470 of the others' payments. Arrival order therefore also ends as soon as one
  merchant has sent over half of the calls.
- It applies for 10 s after a new epoch. The price is that small merchants then wait as long as everybody else.

## On real processes

One pair of [the takeover on 20 cores](warm-standby.md#the-takeover), with 0.4% stolen. The new build also has the weighted idle time of [the credits](credits.md#a-burst-is-not-a-queue).

| Build | Failed checkouts, s | Late payments | Gap, s |
| --- | --- | --- | --- |
| c914ce54, before | 2.14 | 17,118 | 4.9 |
| cd044b71 | **2.67** | 23,321 | **9.0** |

That suggested a regression, so three alternating pairs followed on another machine, with `--drain-timeout 2`. The last run had 1.7% stolen, and the others at most 0.05%.

| Build | Failed checkouts, s | Late payments | Gap, s |
| --- | --- | --- | --- |
| c914ce54, before | 1.756, 1.988, 1.010 | 12,795, 15,342, 3,450 | 4.5, 4.3, 3.4 |
| cd044b71 | 0.984, 1.172, 1.166 | 3,434, 5,500, 5,192 | 4.1, 4.7, 4.0 |

The regression did not repeat, and the order stays. Each build won two of the four pairs, so a gain is not proven either. About 0.7 s of each of these six runs is requests that got no answer.
