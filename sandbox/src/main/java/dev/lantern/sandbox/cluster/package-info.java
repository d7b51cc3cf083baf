/**
 * Starts a cluster as processes on one machine, and injects faults into it. Start with {@link
 * dev.lantern.sandbox.cluster.SandboxCluster}, and see docs/sandbox.md.
 */
package dev.lantern.sandbox.cluster;
