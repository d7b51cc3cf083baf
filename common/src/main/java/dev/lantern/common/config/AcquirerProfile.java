package dev.lantern.common.config;

import static dev.lantern.common.config.ConfigurationChecks.require;
import static dev.lantern.common.config.ConfigurationChecks.requirePresent;

import com.fasterxml.jackson.annotation.JsonProperty;
import dev.lantern.common.runtime.Location;
import java.nio.file.Path;
import java.time.LocalTime;
import java.time.ZoneId;
import java.util.Collections;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The contract with one acquirer: how to reach it, and the behaviour that recovery relies on.
 *
 * @param weight the acquirer's relative share of new payments; 0 routes none to it
 * @param maxLatencyMs the longest time in which a healthy acquirer answers an authorization
 * @param maxRequestAgeMs the age above which the acquirer declines an authorization; 0 if it
 *     accepts any age
 */
public record AcquirerProfile(
    String name,
    @JsonProperty(required = true) int weight,
    long maxLatencyMs,
    @JsonProperty(required = true) long maxRequestAgeMs,
    Connection connection,
    Recovery recovery,
    Settlement settlement) {

  /** The time allowed for the network and for queueing, on top of {@code maxLatencyMs}. */
  private static final long TIMEOUT_MARGIN_MS = 1_000;

  public AcquirerProfile {
    requirePresent("name", name);
    requirePresent("connection", connection);
    requirePresent("recovery", recovery);
    requirePresent("settlement", settlement);
    requireAtLeast("weight", weight, 0);
    requireAtLeast("max_latency_ms", maxLatencyMs, 1);
    requireAtLeast("max_request_age_ms", maxRequestAgeMs, 0);
    // Only a report reveals a late original, which these contracts would otherwise settle or hold.
    if (settlement.captureKind() == CaptureKind.HOST) {
      requireReport(settlement, "capture_kind host");
    }
    if (recovery.reversalKey() == ReversalKey.TRANSACTION_ID) {
      requireReport(settlement, "reversal_key transaction-id");
    }
  }

  /** Returns the time after which a call about one operation ends with an unknown result. */
  public long getCallTimeoutMs() {
    return maxLatencyMs + TIMEOUT_MARGIN_MS;
  }

  /** The wire protocol. Both run over TLS. */
  public enum Protocol {
    ISO_8583,
    HTTP_JSON
  }

  /** What a reversal of an unanswered request must name. */
  public enum ReversalKey {
    REFERENCE,
    REFERENCE_AND_CARD,
    /** The acquirer's own id, which only an inquiry or a report reveals. */
    TRANSACTION_ID
  }

  /** Who decides what settles (S3). */
  public enum CaptureKind {
    /** Only what the submitted batch lists. */
    TERMINAL,
    /** Every sale that is not voided by the cutoff. */
    HOST
  }

  /** How a host-capture acquirer gets a payment that is captured automatically. */
  public enum SaleKind {
    /** As an authorization, which is captured once the ledger has approved it. No stray settles. */
    AUTHORIZE_THEN_CAPTURE,
    /** As one sale, for a host that permits nothing else. A stray settles unless it is voided. */
    SINGLE_MESSAGE
  }

  /** What the acquirer reveals before the cutoff. */
  public enum ReportKind {
    NONE,
    TRANSACTION_LIST
  }

  /**
   * Where gateways connect.
   *
   * @param endpoints the address that each site uses, and under {@code third} that of the relays
   * @param serverName the name in the acquirer's certificate
   * @param caCertificate the path of the PEM file that verifies that certificate
   * @param dialect the file that describes an ISO 8583 host; null for the simulators' dialect
   */
  public record Connection(
      Protocol protocol,
      Map<Location, Endpoint> endpoints,
      String serverName,
      Path caCertificate,
      @Nullable Path dialect,
      @Nullable Credentials credentials) {
    public Connection {
      requirePresent("protocol", protocol);
      requirePresent("endpoints", endpoints);
      requirePresent("endpoints.a", endpoints.get(Location.A));
      requirePresent("endpoints.b", endpoints.get(Location.B));
      requirePresent("server_name", serverName);
      requirePresent("ca_certificate", caCertificate);
      endpoints = Collections.unmodifiableMap(new EnumMap<>(endpoints));
      require(
          dialect == null || protocol == Protocol.ISO_8583, "dialect requires protocol iso8583");
      if (credentials != null) {
        credentials.checkProtocol(protocol);
      }
    }

    /** Describes a host that speaks a simulator's protocol and needs no credentials. */
    public Connection(
        Protocol protocol,
        Map<Location, Endpoint> endpoints,
        String serverName,
        Path caCertificate) {
      this(protocol, endpoints, serverName, caCertificate, null, null);
    }

    public Endpoint getEndpoint(Location site) {
      return Objects.requireNonNull(endpoints.get(site));
    }
  }

  /**
   * The files with which gateways authenticate to an acquirer. Only gateways and relays read them.
   *
   * @param clientCertificate a PEM certificate chain, whose private key is {@code clientKey}
   * @param headers HTTP headers such as Authorization, one {@code name: value} a line
   * @param macKey the MAC key with which each connection starts, in hexadecimal
   * @param keyEncryptionKey the key under which the host sends new MAC keys, in hexadecimal
   */
  public record Credentials(
      @Nullable Path clientCertificate,
      @Nullable Path clientKey,
      @Nullable Path headers,
      @Nullable Path macKey,
      @Nullable Path keyEncryptionKey) {
    public static final Credentials NONE = new Credentials(null, null, null, null, null);

    public Credentials {
      require(
          (clientCertificate == null) == (clientKey == null),
          "client_certificate and client_key require each other");
    }

    private void checkProtocol(Protocol protocol) {
      require(
          headers == null || protocol == Protocol.HTTP_JSON,
          "credentials.headers requires protocol http-json");
      require(
          (macKey == null && keyEncryptionKey == null) || protocol == Protocol.ISO_8583,
          "credentials.mac_key and key_encryption_key require protocol iso8583");
    }
  }

  /**
   * The limits on resolving operations that are in doubt. Both sites share each rate.
   *
   * @param visibilityLagMs the longest time from the acquirer's decision until inquiries and
   *     reports show it
   * @param minReversalAgeMs the age that an original needs before a reversal by reference
   * @param earlyReversalBlocksOriginal whether a reversal that matched nothing makes the acquirer
   *     decline the original when it arrives
   */
  public record Recovery(
      int inquiriesPerSecond,
      int reversalsPerSecond,
      @JsonProperty(required = true) long visibilityLagMs,
      ReversalKey reversalKey,
      long minReversalAgeMs,
      boolean earlyReversalBlocksOriginal) {
    public Recovery {
      requirePresent("reversal_key", reversalKey);
      requireAtLeast("inquiries_per_second", inquiriesPerSecond, 1);
      requireAtLeast("reversals_per_second", reversalsPerSecond, 1);
      requireAtLeast("visibility_lag_ms", visibilityLagMs, 0);
      requireAtLeast("min_reversal_age_ms", minReversalAgeMs, 0);
    }
  }

  /**
   * How and when batches close.
   *
   * @param cutoffTime the daily cutoff in {@code cutoffZone}
   * @param drainMarginMs how long before the cutoff a batch stops taking payments (S2, S3)
   * @param saleKind null for the default, which is AUTHORIZE_THEN_CAPTURE under host capture
   * @param comparesTotals whether a host refuses a close whose totals differ from its own
   */
  public record Settlement(
      CaptureKind captureKind,
      ReportKind reportKind,
      LocalTime cutoffTime,
      ZoneId cutoffZone,
      @JsonProperty(required = true) long drainMarginMs,
      @Nullable SaleKind saleKind,
      boolean comparesTotals) {
    public Settlement {
      requirePresent("capture_kind", captureKind);
      requirePresent("report_kind", reportKind);
      requirePresent("cutoff_time", cutoffTime);
      requirePresent("cutoff_zone", cutoffZone);
      requireAtLeast("drain_margin_ms", drainMarginMs, 0);
      require(
          saleKind != SaleKind.AUTHORIZE_THEN_CAPTURE || captureKind == CaptureKind.HOST,
          "sale_kind authorize-then-capture requires capture_kind host");
    }

    /** Describes a contract with the default {@code saleKind}. */
    public Settlement(
        CaptureKind captureKind,
        ReportKind reportKind,
        LocalTime cutoffTime,
        ZoneId cutoffZone,
        long drainMarginMs) {
      this(captureKind, reportKind, cutoffTime, cutoffZone, drainMarginMs, null, false);
    }

    /** Returns whether a sale is sent as an authorization and a capture (S7). */
    public boolean capturesSalesSeparately() {
      return captureKind == CaptureKind.HOST && saleKind != SaleKind.SINGLE_MESSAGE;
    }
  }

  private static void requireReport(Settlement settlement, String setting) {
    if (settlement.reportKind() == ReportKind.NONE) {
      throw new IllegalArgumentException(setting + " requires report_kind transaction-list");
    }
  }

  private static void requireAtLeast(String key, long value, long minimum) {
    if (value < minimum) {
      throw new IllegalArgumentException(key + "=" + value + " must be at least " + minimum);
    }
  }
}
