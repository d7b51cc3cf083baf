package dev.lantern.sandbox.cluster;

import static dev.lantern.common.config.ConfigurationChecks.require;
import static dev.lantern.common.config.ConfigurationChecks.requireRange;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import com.sun.management.OperatingSystemMXBean;
import dev.lantern.common.config.ClusterConfiguration;
import dev.lantern.common.config.WitnessLayout;
import java.lang.management.ManagementFactory;
import java.util.Objects;
import java.util.Set;

/** The shape of a sandbox cluster. {@link ClusterSettingsOptions} describes each component. */
public record ClusterSettings(
    int basePort,
    int merchantCount,
    double siteLatencyMs,
    int gatewaysPerSite,
    int storesPerSite,
    int logReplicaCount,
    int shardCount,
    int replicasPerSite,
    int gatewayWorkerCount,
    int storeWorkerCount,
    int standInThreadCount,
    int gatewayHeapMb,
    int storeHeapMb,
    boolean lightJvm,
    double acquirerLimitScale,
    double acquirerLagScale,
    boolean acquirerAgeLimit,
    int acquirerCutoffSeconds,
    boolean machineFaults,
    boolean directLinks,
    // A directory of release 0.1.0 has neither of these settings, and gets 0.
    @JsonSetter(nulls = Nulls.AS_EMPTY) int edgeCount,
    @JsonSetter(nulls = Nulls.AS_EMPTY) int rsaKeyBits,
    @JsonSetter(nulls = Nulls.AS_EMPTY) long ledgerSize,
    @JsonSetter(nulls = Nulls.AS_EMPTY) int erasureSeconds,
    WitnessLayout witnessLayout,
    @JsonSetter(nulls = Nulls.AS_EMPTY) boolean singleMessageSales,
    // A directory of release 0.3.0 or earlier lacks it, and gets 0.
    @JsonSetter(nulls = Nulls.AS_EMPTY) int relayCount) {
  static final int MAX_EDGE_COUNT = 8;

  private static final int MAX_NODES_PER_GROUP = 100;

  /** With fewer cores, the optimizing compilers of 17 JVMs starve the event loops for minutes. */
  private static final int MIN_CORE_COUNT_FOR_FULL_JVM = 16;

  public ClusterSettings {
    // A directory of release 0.3.0 or earlier has no layout.
    witnessLayout = Objects.requireNonNullElse(witnessLayout, WitnessLayout.THIRD);
    requireRange("--base-port", basePort, 1024, 65_535 - SandboxCluster.PORT_COUNT);
    requireRange("--merchants", merchantCount, 1, 1_000_000);
    require(siteLatencyMs >= 0 && siteLatencyMs <= 250, "--site-latency-ms must be from 0 to 250");
    requireRange("--gateways-per-site", gatewaysPerSite, 1, MAX_NODES_PER_GROUP);
    requireRange("--stores-per-site", storesPerSite, 1, MAX_NODES_PER_GROUP);
    requireRange("--log-replicas", logReplicaCount, 1, MAX_NODES_PER_GROUP);
    requireRange("--edges", edgeCount, 0, MAX_EDGE_COUNT);
    requireRange("--relays", relayCount, 0, MAX_NODES_PER_GROUP);
    require(
        Set.of(0, 2048, 3072, 4096).contains(rsaKeyBits),
        "--rsa-key-bits must be 0, 2048, 3072 or 4096");
    requireRange("--erasure-seconds", erasureSeconds, 0, 86_400);
    require(ledgerSize >= 0, "--ledger-size must not be negative");
    requireRange("--shards", shardCount, 1, ClusterConfiguration.MAX_PAYMENT_SHARD_COUNT);
    requireRange("--replicas-per-site", replicasPerSite, 1, Math.min(3, storesPerSite));
    requireRange("--gateway-workers", gatewayWorkerCount, 1, 64);
    requireRange("--store-workers", storeWorkerCount, 1, 64);
    requireRange("--stand-in-threads", standInThreadCount, 1, 64);
    requireRange("--gateway-heap-mb", gatewayHeapMb, 64, 1 << 20);
    requireRange("--store-heap-mb", storeHeapMb, 64, 1 << 20);
    require(acquirerLimitScale > 0, "--acquirer-limit-scale must be above 0");
    require(
        acquirerLagScale > 0 && acquirerLagScale <= 1,
        "--acquirer-lag-scale must be above 0 and at most 1");
    requireRange("--acquirer-cutoff-seconds", acquirerCutoffSeconds, 0, 86_399);
  }

  /** Returns the defaults for this machine's cores and memory. */
  static ClusterSettings createDefaults() {
    OperatingSystemMXBean system = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);
    int coreCount = system.getAvailableProcessors();
    // Ten heaps of this size take at most a third of the memory.
    int heapMb = Math.clamp((system.getTotalMemorySize() >> 20) / 30, 256, 2048);
    return new ClusterSettings(
        /* basePort= */ 8443,
        /* merchantCount= */ 100,
        /* siteLatencyMs= */ 30,
        /* gatewaysPerSite= */ 2,
        /* storesPerSite= */ 3,
        /* logReplicaCount= */ 2,
        /* shardCount= */ Math.min(coreCount, ClusterConfiguration.DEFAULT_PAYMENT_SHARD_COUNT),
        /* replicasPerSite= */ 2,
        // Few busy loops cost less than many idle ones (journal/polling-periods.md).
        /* gatewayWorkerCount= */ Math.clamp(coreCount / 12, 1, 16),
        /* storeWorkerCount= */ Math.clamp(coreCount / 24, 1, 4),
        /* standInThreadCount= */ Math.clamp(coreCount / 8, 1, 8),
        heapMb,
        heapMb,
        /* lightJvm= */ coreCount < MIN_CORE_COUNT_FOR_FULL_JVM,
        /* acquirerLimitScale= */ 1,
        /* acquirerLagScale= */ 1,
        /* acquirerAgeLimit= */ true,
        /* acquirerCutoffSeconds= */ 0,
        /* machineFaults= */ false,
        // Off because three of the cuts need the proxy on every link. Turn it on to measure the
        // product without that hop; journal/stand-in-cost.md has the gain.
        /* directLinks= */ false,
        /* edgeCount= */ 2,
        /* rsaKeyBits= */ 0,
        /* ledgerSize= */ 0,
        /* erasureSeconds= */ 0,
        WitnessLayout.THIRD,
        /* singleMessageSales= */ false,
        // Off because each site has its own acquirer links by default. Relays keep the responses
        // through the loss of a site, for a round trip; see journal/acquirer-relay.md.
        /* relayCount= */ 0);
  }
}
