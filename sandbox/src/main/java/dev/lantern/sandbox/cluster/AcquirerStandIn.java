package dev.lantern.sandbox.cluster;

import dev.lantern.common.Json;
import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.common.config.Endpoint;
import dev.lantern.common.config.ServiceAddress;
import dev.lantern.sandbox.acquirer.ModeRequest;
import dev.lantern.sandbox.acquirer.SimulatedAcquirers;
import dev.lantern.sandbox.acquirer.SimulatorControl;
import dev.lantern.sandbox.acquirer.SimulatorOptions;
import dev.lantern.sandbox.acquirer.SimulatorSettings;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Configures and controls the process of the six acquirer simulators. */
final class AcquirerStandIn {
  private final ClusterDirectory directory;
  private final ClusterSettings settings;
  private final ClusterLayout layout;
  private final Path settingsFile;

  AcquirerStandIn(ClusterDirectory directory, ClusterSettings settings, ClusterLayout layout) {
    this.directory = directory;
    this.settings = settings;
    this.layout = layout;
    this.settingsFile = directory.getStandInFile(ProcessTable.ACQUIRERS);
  }

  /** Writes the simulators' settings, and returns the matching profiles for the cluster. */
  List<AcquirerProfile> writeSettings() {
    // The standard cutoffs derive from the creation time, and must not move at a restart.
    Instant createdAt =
        Files.exists(settingsFile) ? readSettings().options().createdAt() : Instant.now();
    LocalTime cutoffTime =
        LocalTime.now(ZoneOffset.UTC)
            .plusSeconds(settings.acquirerCutoffSeconds())
            .truncatedTo(ChronoUnit.SECONDS);
    SimulatorOptions options =
        new SimulatorOptions(
            settings.acquirerLimitScale(),
            settings.acquirerLagScale(),
            settings.acquirerAgeLimit(),
            settings.acquirerCutoffSeconds() == 0 ? null : cutoffTime,
            createdAt,
            settings.singleMessageSales());
    ClusterDirectory.writeJson(
        settingsFile,
        new SimulatorSettings(
            directory.getAcquirerDirectory(),
            directory.getSecretsDirectory(),
            mapEndpoints(ServiceAddress::listen),
            layout.getAcquirerControlEndpoint(),
            settings.standInThreadCount(),
            options));
    return SimulatedAcquirers.createProfiles(
        options,
        mapEndpoints(settings.directLinks() ? ServiceAddress::listen : ServiceAddress::advertised),
        layout.getCaCertificateFile());
  }

  void setMode(ModeRequest request) {
    new SimulatorControl(readSettings()).setMode(request);
  }

  private SimulatorSettings readSettings() {
    return Json.MAPPER.readValue(settingsFile, SimulatorSettings.class);
  }

  private Map<String, Endpoint> mapEndpoints(Function<ServiceAddress, Endpoint> selector) {
    return SimulatedAcquirers.NAMES.stream()
        .collect(
            Collectors.toMap(
                name -> name, name -> selector.apply(layout.getAcquirerAddress(name))));
  }
}
