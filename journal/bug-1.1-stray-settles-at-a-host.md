# A failed or duplicate sale settled at a host

Model-run reviews recorded five triggers as limits. In each, the sale settles and is refunded afterwards.

## Cause

A host settles everything that is open, at its cutoff and at Lantern's close. The close was sent when its timeouts ended, even a day before the cutoff.

## Fix

A host's batch is closed only after a pass over a complete list has found no unsettled stray. After the timeout the close raises `voids_overdue`, keeps voiding, and reads the list every 10 s.

| Trigger | Result |
| --- | --- |
| The host refuses a void for one margin, in a close on command | Fixed. The close waits for the void, the cutoff or an operator. |
| The host refuses its list | Fixed for Lantern's close, which waits for the list, the cutoff or an operator. If the list stays refused until the cutoff, no fix exists for a copy whose response was lost: no other call names it, short of an inquiry for every sale, which the inquiry limit forbids. |
| The host refuses every void until its cutoff | No fix exists. A void is the only call that keeps a host from settling, and the cutoff needs no call from Lantern. Nor can the sale stay undecided until then, since an outcome is promised within 10 minutes. |
| The host has no age limit, and a request arrives late | No fix exists. The network can deliver it after any last check, and neither a void that came earlier nor a close prevents it from settling. |
| Clocks are ahead at two locations | Not fixed. The request's time defeats the age limit, which gives the previous case. Stamping requests with the host's own clock was not tried. |

The refund and the exception remain for the last four. `voids_overdue` no longer shows the whole batch's charges as its amount, which a model-run tester saw in the console.

## Tests

`settlesNoDuplicateByACloseOnCommandWhileACallIsRefused` and `endsACloseOnCommandAtTheCutoffIfAVoidStaysRefused` in `HostCloseTest` cover the fix. The second, and the first for the list, were seen to fail before it.
`settlesNoDuplicateAtAHostThatRefusesEveryVoid` is expected to fail. `StuckCloseTest.refundsOnlyTheDuplicateWhoseVoidIsRefusedAfterACloseOnCommand` required the early close. It now requires that none is sent
until the operator's command, and then the same refund. The simulator's operator gives that command in a close at midday.

This has no script, and was shown only in the simulator.

## Cost

A host that refuses a void or its list can drain for up to a day, unless an operator forces the close.
