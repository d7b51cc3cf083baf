# A witness with a full or hung disk was reported as healthy

**Found by.** A model-run tester of this round, before the fixes.

**How it showed.** `status --wait-healthy` passed. Stopping a second witness then disabled all failover.

**Cause.** A witness was judged only by its messages.

**Fix.** Each witness writes a file every second. A failure, or 4 s without a success, is a fault in the status.

**Test.** `ServiceDiagnosisTest.reportsAWitnessThatCannotWrite`, which fails without the fix.

**On real processes.** The tester's script passes: `--wait-healthy` exits with 1.

**Cost.** One fsync a second at each witness, and one field in its observation.
