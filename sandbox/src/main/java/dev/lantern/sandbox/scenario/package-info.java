/**
 * Fault runs on a sandbox, for the demo, the soak and the integration tests. A {@link
 * dev.lantern.sandbox.scenario.Scenario} injects faults under load, settles and verifies.
 */
package dev.lantern.sandbox.scenario;
