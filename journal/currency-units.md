# Currency units

Release 0.1.0 passed `amount` to the acquirer unchanged, which reads it in ISO 4217 minor units. A
trial with Stripe's SDKs settled `currency=isk amount=500000` as 500,000 ISK, where Stripe charges
5,000. UGX had the same fault, and MGA settled at a hundredth. The limit of eight digits also refused
ordinary payments in IDR. No test saw it, because the simulated acquirers only add up numbers.

| Option | Result |
| --- | --- |
| Store Stripe's units, and convert in the connectors | One ledger account would mix the units of old and new payments. Reports, digests and totals would need a conversion each |
| Refuse ISK, UGX and MGA | Safe, but Stripe defines all three, and their merchants would have no way to take payments |
| Store ISO units, and convert in the API | Chosen. Nothing below the API changes, so stored payments keep their value by construction |

A converted payment has a flag in its details. A payment without it is rendered as stored, which
keeps the bytes of its replays. Its captures and refunds take its units, so that refunding the
`amount` that a merchant sees is always the full refund. That costs a read of the payment, without a
replication round, before a capture or refund that names an amount. The balance adds up payments of
both kinds, so it and its transactions are always in Stripe's units.

The table is written out. The JDK's list depends on its version and on the date, and a changed
exponent would change the value of stored amounts. A test compares the two.

UGX was the doubtful case. Stripe's currency page lists it as zero-decimal and, under special cases, as
two-decimal. The WooCommerce, Odoo and WordCamp integrations each changed to two decimals after real
charges were refused or too small, so that is what Stripe does. Medusa's provider still sends none.
IQD and LYD are refused: Stripe does not list them, its default is two decimals, ISO's is three, and
Medusa sends IQD with three and LYD with two. The other unlisted currencies have two decimals in every
reading, and stay accepted. HUF and TWD are zero-decimal only in Stripe's payouts.

The maximum follows Stripe's present rule for cards, 12 digits and 9 for American Express. Older
copies of its page give 8 digits with exceptions by currency. Twelve digits is also the ISO 8583 field.

## Checked

A cluster of 0.1.0 stored payments in ISK, MGA, UGX and IQD, and was restarted on this code. Each
replayed unchanged, and later captures and refunds settled in the old units. New payments of 500000
ISK settled as 5,000, and the largest amounts in IDR, ISK and MGA settled without a difference.
