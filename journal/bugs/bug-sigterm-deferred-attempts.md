# SIGTERM left deferred attempts in doubt

**Found.** A review suspected it, and a model-run tester showed it on real processes: 128 attempts in doubt with 6,000 deferred refunds.

**Cause.** The gateway kept its duties and started attempts until the shutdown's 15 s had passed.

**Fix.** In that last wait `StoppableSubmitter` refuses them, so they stay deferred.

**Test.** `StoppableSubmitterTest`. The wiring in `GatewayWorker` has none.

**On real processes.** In the tester's script, with 6,000 deferred refunds, the gateway exited after 4.8 s and left none in doubt.

**Cost.** That gateway's backlog pauses until its duties move.
