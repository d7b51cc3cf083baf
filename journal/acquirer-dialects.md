# Dialect files, opaque ids and routing rules

An ISO 8583 host written on j8583 got no connection from release 0.3.0: it had a two-byte length, wanted a client certificate, and approved with an
alphanumeric id. No call named the merchant, and a new weight meant restarting every store and gateway.

## The codec

The figures are thread CPU time to encode one sale and decode its approval, in the simulators' dialect: the best of 12 rounds of 200,000, in a process of its own.
The machine was saturated by other work, so only their ratios mean much.

| Codec | Time | Allocated | Note |
| --- | --- | --- | --- |
| 0.3.0, with fixed fields | 2.0 to 2.3 µs | 2.5 KB | |
| j8583 2.0.0 | 5.5 µs | 8.0 KB | With constant strings for the time and currency, and no result built |
| Templates, on Netty's buffers | 2.6 µs | 2.8 KB | Beside 2.0 µs for 0.3.0 |
| Templates, on an array of the exact size | 2.7 µs | 3.0 KB | Beside 2.2 and 2.3 µs. The guess that Netty's bounds checks were the cost was wrong: the profile is flat |
| The same, with a shortcut for a field that is one value | 2.8 µs | 3.0 KB | Beside 2.5 and 2.6 µs. This is the product |

So an ISO call's encoding still costs about a tenth more than with fixed fields, which is 0.3 µs on that machine. The table of open calls, which matching by any fields needs, comes on top and was not measured.

j8583 also cannot express what 0.3.0 already sends, a length prefix of seven digits, and it is under the LGPL. jPOS is under the AGPL, and moov-io's library is in Go.
So the product has its own wire code, and the test's host uses j8583. The MACs come from Bouncy Castle, which was already a dependency. The host computes its MAC from the JDK's DES.

The file is read as a tree of YAML nodes with their lines, not bound to records. Binding would turn the code `05` into a number, and could not merge a file with its base.
Each message is rendered with sample calls when it is read, so a template that cannot fit its field is refused at its line and not at the first payment.

## Matching

Many hosts match by STAN. At 12,000 payments a second, two of them share a STAN and a second about 70 times a second, so a dialect must match by the reference or a call id.
A response that no call awaits is a late result only if every message that it could answer is an operation. Otherwise a repeated answer to an inquiry could pass for an approval.

## Opaque transaction ids

| Option | Why not |
| --- | --- |
| Pack the id into 64 bits | Holds 12 letters and digits of one case |
| Replace the number by bytes everywhere | The number is in stored keys, digests and exceptions of earlier releases |
| A table from hash to text | A write at a random key for every payment |
| Find the text by an inquiry when a call needs it | Reversals would use up the inquiry limit |

The ledger keeps comparing numbers. An id that is no decimal number becomes 60 bits of its SHA-256, and its text travels beside it in the decision, follow-ups, void entries and batch lines.
A day of 30 million such ids at one acquirer has a collision with probability 0.0004, and most comparisons are under one reference.
A third of the simulator's settlement schedules give every id a text, and fail if a call repeats it wrongly.

## Merchants and routing

A call carries only the merchant's number. The sending gateway reads the profile from its copy of the merchants, so stores need none and the intent does not grow.
The price is that a call uses the profile of its own time.

The rules are in the witnesses' view and not in the system shard, so that an operator can take an acquirer out while shards are down.
With one run of payments for a whole loop, a payment with one eligible acquirer would have chosen it for all that follow. There is a run for each set of eligible acquirers.

## What the independent host proves

Its wire format is ISO 8583:1987 as j8583 implements it, with a TPDU, BCD, EBCDIC and X9.19. Its inquiry, list and report messages are private ones that a model wrote for the test,
as it wrote the host. A real acquirer has certified nothing.
