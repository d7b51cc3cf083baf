# A standby that does not know a new witness passes the health check, and cannot take over

**Open.**

**Found by:** a model-run tester, on real processes.

**How it showed:** with `spread`, site b was down and its witness was replaced. Its gateway and store later started with the previous file, and `lantern status --wait-healthy` succeeded.
After the loss of site a, no payment was approved in 40 s (2 of 2 runs). Payments resumed 5 s after site b got the file.

**Cause:** site b's nodes still count the replaced witness, so without site a's they miss two of three. Their reports list it in `silent_witnesses`, but `NodeHealth.missesWitnessResponses` only tests for a count of 2.
`ServiceDiagnosis.findTakeoverObstacle` never compares that list with the configured witnesses.

**Suggested fix:** each node reports the witnesses that it counts, and the status and an alert show a difference. Set `takeover_obstacle` if the standby reaches fewer than two witnesses outside the active site.

**Test:** `WitnessMembershipDefectTest.promisesNoTakeoverByAStandbyThatCountsAReplacedWitness` is an expected failure. It passes if site b gets the file.
