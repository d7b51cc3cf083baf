# Closing a batch under a backlog of authorizations

## The problem

In settlement seeds 32867 and 33825, failed sales settled at a host and were then refunded. The calls
showed that neither the captures nor the reversal limit caused it. About 260 authorizations were in
doubt, and the close made no void of a sale and read no list until the cutoff.

A shard restarts a batch's idle time when it decides an authorization, because an authorization gets no
batch at its intent. The resolver decided five a second, so the idle time stayed below the call timeout.
The close needs more than that to void open operations, and more still to reconcile.

## Options

| Option | Verdict |
| --- | --- |
| Restart the idle time at an authorization's intent | Exact, but it changes the path of every payment, and leaders of 0.1.0 still report the old value during an upgrade. |
| Inquire about sales before authorizations | It saves more sales, but leaves the close blocked. |
| **Take the larger of the idle time and the time since the drain** | A batch gets no intent after every shard has committed its drain, so both are lower bounds of the last intent's age (S3). No stored state changes. |

With 660 authorizations and 20 sales in doubt at two inquiries a second, 18 sales settled without a
decision before the change, and none after it (`VoidPriorityTest`).

## Other seeds of the same run

In 25934 and 28406 a refund was pending because the void of a repeated attempt was refused, which is
intended. The exception named only the attempt, whose id the merchant was never given,
so nobody could tell which refund waited. It now also stores the refund's reference, and the checker
accepts that reference for a pending refund.

Seed 14930 stopped reproducing before its cause was fixed. A refund of 135 was queued in the archive. The lost history
declined it at its eighth rejection, and then paid refunds of 962 and 585 of the charge of 1,572. The
restored ledger refused to adopt the 962, because the queued refund reserved its amount, and sent
the 135. The refunds then exceeded the charge. The fix has two parts: a refund from before a gap waits
while unrecorded refunds could exceed what its payment has left, and an adoption fails such a refund
when it needs the amount. The wait alone would leave the refund pending with no command that ends it.
