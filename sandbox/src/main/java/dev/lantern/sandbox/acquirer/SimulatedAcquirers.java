package dev.lantern.sandbox.acquirer;

import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.common.config.Endpoint;
import dev.lantern.common.runtime.Location;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/** The simulators as a cluster's configuration describes them. */
public final class SimulatedAcquirers {
  public static final List<String> NAMES =
      Arrays.stream(AcquirerModel.values()).map(AcquirerModel::getName).toList();

  /** The name in the simulators' certificate. */
  static final String SERVER_NAME = "acquirers.test";

  private static final long DRAIN_MARGIN_MS = 300_000;
  private static final long MIN_DRAIN_MARGIN_MS = 15_000;

  private SimulatedAcquirers() {}

  /** Returns the six profiles; both sites reach an acquirer at its entry in {@code endpoints}. */
  public static List<AcquirerProfile> createProfiles(
      SimulatorOptions options, Map<String, Endpoint> endpoints, Path caCertificate) {
    return Arrays.stream(AcquirerModel.values())
        .map(model -> createProfile(model, options, getEndpoint(endpoints, model), caCertificate))
        .toList();
  }

  static Endpoint getEndpoint(Map<String, Endpoint> endpoints, AcquirerModel model) {
    return Objects.requireNonNull(
        endpoints.get(model.getName()), "No endpoint for acquirer=" + model.getName());
  }

  private static AcquirerProfile createProfile(
      AcquirerModel model, SimulatorOptions options, Endpoint endpoint, Path caCertificate) {
    return new AcquirerProfile(
        model.getName(),
        model.weight,
        AcquirerModel.MAX_LATENCY_MS,
        model.getMaxRequestAgeMs(options),
        new AcquirerProfile.Connection(
            model.getProtocol(),
            Map.of(Location.A, endpoint, Location.B, endpoint, Location.THIRD, endpoint),
            SERVER_NAME,
            caCertificate),
        model.getRecovery(options),
        new AcquirerProfile.Settlement(
            model.getCaptureKind(),
            model.getReportKind(),
            model.getCutoffTime(options),
            model.getCutoffZone(options),
            Math.max(MIN_DRAIN_MARGIN_MS, options.scaleLag(DRAIN_MARGIN_MS)),
            options.hasSingleMessageSales() ? AcquirerProfile.SaleKind.SINGLE_MESSAGE : null,
            model.comparesTotals()));
  }
}
