package dev.lantern.sandbox.cluster;

import static java.util.Objects.requireNonNullElse;

import dev.lantern.common.OperationException;
import dev.lantern.common.config.WitnessLayout;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Option;

/**
 * The picocli mixin that sizes a cluster. An omitted option keeps its value from the last start.
 */
public final class ClusterSettingsOptions {
  @Option(
      names = "--base-port",
      paramLabel = "P",
      description = "The first of 250 ports, for merchants. Default: 8443 in dev up, else free.")
  private @Nullable Integer basePort;

  @Option(
      names = "--merchants",
      paramLabel = "N",
      description = "Merchants to create. Default: 100.")
  private @Nullable Integer merchantCount;

  @Option(
      names = "--ledger-size",
      paramLabel = "N",
      description = "Settled payments to generate before the first start. Default: 0.")
  private @Nullable Long ledgerSize;

  @Option(
      names = "--erasure-seconds",
      paramLabel = "S",
      description =
          "The erasure deadline. Cards and tokens then last a quarter of it. Default: 0, for days.")
  private @Nullable Integer erasureSeconds;

  @Option(
      names = "--site-latency-ms",
      paramLabel = "MS",
      description =
          "One-way delay between the sites; half of it to the third location. Default: 30.")
  private @Nullable Double siteLatencyMs;

  @Option(
      names = "--edges",
      paramLabel = "N",
      description = "With 0, merchants' connections end at the gateways. Default: 2.")
  private @Nullable Integer edgeCount;

  @Option(
      names = "--relays",
      paramLabel = "N",
      description =
          "Relays, which send payments to the acquirers from outside both sites. Default: 0.")
  private @Nullable Integer relayCount;

  @Option(
      names = "--witness-layout",
      paramLabel = "LAYOUT",
      description =
          "third, or spread: one witness at each location, so that any one can be lost. Default: third, except in bench incident kill-third.")
  private @Nullable WitnessLayout witnessLayout;

  @Option(
      names = "--rsa-key-bits",
      paramLabel = "N",
      description =
          "Gives the merchant certificate an RSA key, fixed at the first start. Default: 0, for ECDSA.")
  private @Nullable Integer rsaKeyBits;

  @Option(names = "--gateways-per-site", paramLabel = "N", description = "Default: 2.")
  private @Nullable Integer gatewaysPerSite;

  @Option(
      names = "--stores-per-site",
      paramLabel = "N",
      description = "Fixed at the first start. Default: 3.")
  private @Nullable Integer storesPerSite;

  @Option(
      names = "--log-replicas",
      paramLabel = "N",
      description = "Fixed at the first start. Default: 2.")
  private @Nullable Integer logReplicaCount;

  @Option(
      names = "--shards",
      paramLabel = "N",
      description =
          "Payment shards, fixed at the first start. Default: 12, or the core count if lower.")
  private @Nullable Integer shardCount;

  @Option(
      names = "--replicas-per-site",
      paramLabel = "N",
      description = "Copies of a shard in each site, fixed at the first start. Default: 2.")
  private @Nullable Integer replicasPerSite;

  @Option(
      names = "--gateway-workers",
      paramLabel = "N",
      description =
          "Worker loops of a gateway; an edge or a relay has half as many. Default: from the core count.")
  private @Nullable Integer gatewayWorkerCount;

  @Option(
      names = "--store-workers",
      paramLabel = "N",
      description = "Worker loops of a store. Default: from the core count.")
  private @Nullable Integer storeWorkerCount;

  @Option(
      names = "--stand-in-threads",
      paramLabel = "N",
      description =
          "Event loops of the link proxy, the load balancers and the simulators. Default: from the core count.")
  private @Nullable Integer standInThreadCount;

  @Option(
      names = "--gateway-heap-mb",
      paramLabel = "MB",
      description = "Maximum heap of a gateway or an edge. Default: from the memory size.")
  private @Nullable Integer gatewayHeapMb;

  @Option(
      names = "--store-heap-mb",
      paramLabel = "MB",
      description = "Maximum heap of a store. Default: from the memory size.")
  private @Nullable Integer storeHeapMb;

  @Option(
      names = "--light-jvm",
      paramLabel = "BOOLEAN",
      arity = "1",
      description =
          "Trades peak speed for a cheap start: no optimizing compiler. Default: true below 16 cores.")
  private @Nullable Boolean lightJvm;

  @Option(
      names = "--acquirer-limit-scale",
      paramLabel = "X",
      description = "Multiplies the acquirers' inquiry and reversal limits. Default: 1.")
  private @Nullable Double acquirerLimitScale;

  @Option(
      names = "--acquirer-lag-scale",
      paramLabel = "X",
      description =
          "Shortens the acquirers' visibility lags, age limits and drain margins. Default: 1.")
  private @Nullable Double acquirerLagScale;

  @Option(
      names = "--acquirer-age-limit",
      paramLabel = "BOOLEAN",
      arity = "1",
      description = "Whether acquirers d and e reject old authorizations. Default: true.")
  private @Nullable Boolean acquirerAgeLimit;

  @Option(
      names = "--single-message-sales",
      paramLabel = "BOOLEAN",
      arity = "1",
      description =
          "Whether acquirers d and e get a sale as one message, which settles by itself. Default: false.")
  private @Nullable Boolean singleMessageSales;

  @Option(
      names = "--acquirer-cutoff-seconds",
      paramLabel = "S",
      description =
          "Puts the acquirers' daily cutoffs this long after the start. Default: 0, the profiles' times.")
  private @Nullable Integer acquirerCutoffSeconds;

  @Option(
      names = "--machine-faults",
      paramLabel = "BOOLEAN",
      arity = "1",
      description = "Enables the faults 'disk' and 'clock'. Needs a C compiler. Default: false.")
  private @Nullable Boolean machineFaults;

  @Option(
      names = "--direct-links",
      paramLabel = "BOOLEAN",
      arity = "1",
      description =
          "Links inside a site and to the acquirers bypass the link proxy, and cannot be cut. Default: false, except in bench throughput.")
  private @Nullable Boolean directLinks;

  /** Parses {@code arguments} as {@code lantern dev up} does. */
  public static ClusterSettingsOptions parseArguments(String... arguments) {
    ClusterSettingsOptions options = new ClusterSettingsOptions();
    new CommandLine(options).setOverwrittenOptionsAllowed(true).parseArgs(arguments);
    return options;
  }

  /** Sets the base port unless the option was given. */
  public void suggestBasePort(int port) {
    basePort = requireNonNullElse(basePort, port);
  }

  /** Returns the settings of a new cluster. */
  public ClusterSettings applyToDefaults() {
    ClusterSettings defaults = ClusterSettings.createDefaults();
    if (replicasPerSite == null && storesPerSite != null) {
      replicasPerSite = Math.min(defaults.replicasPerSite(), storesPerSite);
    }
    return applyTo(defaults);
  }

  /** Returns the settings for another start of a cluster that has data. */
  ClusterSettings applyToExisting(ClusterSettings stored) {
    requireUnchanged("--stores-per-site", storesPerSite, stored.storesPerSite());
    requireUnchanged("--log-replicas", logReplicaCount, stored.logReplicaCount());
    requireUnchanged("--shards", shardCount, stored.shardCount());
    requireUnchanged("--replicas-per-site", replicasPerSite, stored.replicasPerSite());
    requireUnchanged("--rsa-key-bits", rsaKeyBits, stored.rsaKeyBits());
    requireUnchanged("--ledger-size", ledgerSize, stored.ledgerSize());
    return applyTo(stored);
  }

  private ClusterSettings applyTo(ClusterSettings base) {
    try {
      return new ClusterSettings(
          requireNonNullElse(basePort, base.basePort()),
          requireNonNullElse(merchantCount, base.merchantCount()),
          requireNonNullElse(siteLatencyMs, base.siteLatencyMs()),
          requireNonNullElse(gatewaysPerSite, base.gatewaysPerSite()),
          requireNonNullElse(storesPerSite, base.storesPerSite()),
          requireNonNullElse(logReplicaCount, base.logReplicaCount()),
          requireNonNullElse(shardCount, base.shardCount()),
          requireNonNullElse(replicasPerSite, base.replicasPerSite()),
          requireNonNullElse(gatewayWorkerCount, base.gatewayWorkerCount()),
          requireNonNullElse(storeWorkerCount, base.storeWorkerCount()),
          requireNonNullElse(standInThreadCount, base.standInThreadCount()),
          requireNonNullElse(gatewayHeapMb, base.gatewayHeapMb()),
          requireNonNullElse(storeHeapMb, base.storeHeapMb()),
          requireNonNullElse(lightJvm, base.lightJvm()),
          requireNonNullElse(acquirerLimitScale, base.acquirerLimitScale()),
          requireNonNullElse(acquirerLagScale, base.acquirerLagScale()),
          requireNonNullElse(acquirerAgeLimit, base.acquirerAgeLimit()),
          requireNonNullElse(acquirerCutoffSeconds, base.acquirerCutoffSeconds()),
          requireNonNullElse(machineFaults, base.machineFaults()),
          requireNonNullElse(directLinks, base.directLinks()),
          requireNonNullElse(edgeCount, base.edgeCount()),
          requireNonNullElse(rsaKeyBits, base.rsaKeyBits()),
          requireNonNullElse(ledgerSize, base.ledgerSize()),
          requireNonNullElse(erasureSeconds, base.erasureSeconds()),
          requireNonNullElse(witnessLayout, base.witnessLayout()),
          requireNonNullElse(singleMessageSales, base.singleMessageSales()),
          requireNonNullElse(relayCount, base.relayCount()));
    } catch (IllegalArgumentException e) {
      throw new OperationException(String.valueOf(e.getMessage()));
    }
  }

  private static void requireUnchanged(String option, @Nullable Number value, long storedValue) {
    if (value != null && value.longValue() != storedValue) {
      throw new OperationException(
          "This cluster was created with %s %d, which cannot change to %d; use a new directory"
              .formatted(option, storedValue, value.longValue()));
    }
  }
}
