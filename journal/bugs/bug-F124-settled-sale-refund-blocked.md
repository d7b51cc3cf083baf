# F124: the refund of a settled sale waited for an operator

**Found by** a model-run tester, on real processes. The [fix of F124](bug-F124-uncollected-charge-refunded.md) caused it, and no release has it.

**Symptom.** A host executed a capture, lost the response, and refused repetitions and inquiries. The final report listed the sale and its funds became available, but its refund stayed pending.

**Cause.** Every queued capture blocks refunds, and a report line did not remove the capture from the queue.

**Fix.** At the start of a term and after each settlement, the leader (`ListedCaptures`) confirms the queued captures whose sales a matched report has listed. That also closes their `capture_refused`.

**Tests.** `UncollectedChargeTest.refundsASaleWithAnUnconfirmedCaptureAfterAReportHasListedIt` fails without the fix. The tester's script passes.

**Cost.** One scan of the queue for each settled batch, 200 entries every 5 ms. It uses a command of format 4.
