# A host without an age limit paid a refund twice

## Symptom

It was a documented limit, and a model-run tester showed it on real processes. The network held a refund, its void
matched nothing, and it was sent again. The first request arrived after the close, and the host paid both.

## Cause

`VoidSender` took an unmatched void as confirmed at every acquirer with a list. That holds at a host only if it
declines the request once it is old.

## Fix

At a host whose profile has `max_request_age_ms: 0`, and whose early reversal does not block the original, such a void
counts as refused. It is repeated and raises `void_refused`, and the refund stays pending. If the request arrives, it
is voided and the refund repeated, or it settles and the refund is approved. Otherwise an operator uses `mark-failed`.

A longer watch was rejected: however long it lasts, the request can arrive between the last check and the cutoff.

## Test

`StuckOperationTest.repeatsNoRefundThatAHostWithoutAnAgeLimitMayStillPay` fails without the fix.

The original script turns the hosts' limit off while their profiles still state one, so this fix does not apply to it,
and it was not rerun. An adapted copy sets the profiles to 0, and waits 75 s where the original waits for an empty
backlog. Its first run was invalid, because it looked for `failed_references` as evidence of a held refund, and found
none. With the exceptions as that evidence, the hosts paid 44 refunds for 44 approvals, and none stayed pending.

## Cost

At such a host a refund that the network lost needs an operator, and a close waits for its void until the timeout and
raises `voids_overdue`.

## Still open

A host that accepts older requests than its profile states still pays both, and raises `stray_refund`. Until the late
request arrives, it answers every call as an honest host does. The only defence is to repeat no refund at any host,
which would leave every lost refund to an operator. `paysARefundOnceAtAHostThatIgnoresItsAgeLimit` shows it, and is
expected to fail.

No better fix exists. Take one history in which the network loses the first request, and one in which it holds that request and a host
ignores its limit. Every inquiry, list, void and close has the same answer in both until the request arrives, which can be
just before a cutoff. Lantern therefore repeats the refund in both, and pays twice in the second, or in neither, and leaves the first
unpaid. `max_request_age_ms` is that choice, and only the operator can know which is true of the host.

A model-run review that had not written this proof checked it, and found no hole. Neither host lets an early reversal block the original, or limits refunds by their sum.
Repeating the first reference would not help either: `e` pays every copy, and `d` rejects one for only 120 s.
