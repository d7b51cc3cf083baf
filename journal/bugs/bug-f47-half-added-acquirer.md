# F47: rolling back a half-added acquirer stopped every gateway

**Found by.** A model-run tester of a7cef10.

**How it showed.** One gateway had sent it payments. Each restart without the entry passed the health check, and the last stopped all payments.

**Cause.** The ledger could depend on an acquirer before the witnesses required it of every node.

**Fix.** Leaders admit no payment to an acquirer without an entry in the view, and the gateway picks another. Captures and refunds are still admitted. A view without any entry restricts nothing, so that a starting cluster serves.

**Test.** `AcquirerUsageTest.routesNoPaymentToAnAcquirerThatSomeNodesLack`, which fails without the fix.

**On real processes.** The script is now invalid, because the half-added acquirer approves no payment. An adapted copy goes on: every payment must get 200, and the first node must be refused exactly if the acquirer has approvals. It passes. The model-run tester of the fix checked the copy, ran its control with five approvals, and noted that the control should keep requiring one.

**Cost.** A new acquirer gets payments only once every running store and gateway has it. A cluster that 0.2.0 left half-way must finish the addition.
