# A close can miss its cutoff

Model-run audits saw a host's batch still draining after its cutoff when lease lapses kept restarting the close, and 52,000 duplicates that needed over 390 s of voids.

## Cause

Each restart delayed the only reconciliation. And copies that only the list shows are first voided in the drain margin, at the acquirer's reversal limit.

## Fix

[The sweep](bug-f04-late-drain.md) voids the strays whether or not the close gets that far.

**Still open:** more hidden duplicates than the reversal limit allows in one margin. A longer `drain_margin_ms` raises the bound. Reading the list during the day would look up every line
in the ledger, since an open batch has no final digest; that was not tried.

## Tests

`CutoffDeadlineTest.voidsDuplicatesWhileTheDutyKeepsMoving` fails without the sweep. `voidsMoreDuplicatesThanTheReversalLimitAllowsInOneMargin` is expected to fail.

The audits' runs were not repeated.

## Cost

That of the sweep.
