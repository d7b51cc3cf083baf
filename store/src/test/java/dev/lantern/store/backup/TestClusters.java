package dev.lantern.store.backup;

import dev.lantern.common.config.ClusterConfiguration;
import dev.lantern.common.config.Endpoint;
import dev.lantern.common.config.NodeConfiguration;
import dev.lantern.common.config.ServiceAddress;
import dev.lantern.common.config.SiteConfiguration;
import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.security.SecretsInitializer;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;

/** The configuration and the secrets of a cluster with one payment shard. */
public final class TestClusters {
  public static final String STORE = "store-0";

  private TestClusters() {}

  /** The nodes share a random loopback address, so that ports never collide. */
  public static ClusterConfiguration createCluster(Path directory) throws IOException {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    String host = "127.250.%d.%d".formatted(random.nextInt(256), random.nextInt(1, 255));
    List<Role> roles =
        List.of(
            Role.STORE,
            Role.STORE,
            Role.GATEWAY,
            Role.GATEWAY,
            Role.LOG_REPLICA,
            Role.WITNESS,
            Role.WITNESS,
            Role.WITNESS);
    List<Location> sites = List.of(Location.A, Location.B, Location.A, Location.B);
    List<NodeConfiguration> nodes = new ArrayList<>();
    for (Role role : roles) {
      int index = nodes.size();
      String name = role.getLabel() + "-" + index;
      ServiceAddress address = ServiceAddress.of(new Endpoint(host, 23_900 + index));
      nodes.add(
          new NodeConfiguration(
              name,
              role,
              index < sites.size() ? sites.get(index) : Location.THIRD,
              1,
              directory.resolve(name),
              address,
              address,
              role == Role.GATEWAY ? address : null));
    }
    SiteConfiguration site = new SiteConfiguration(new Endpoint(host, 23_910));
    ClusterConfiguration configuration =
        new ClusterConfiguration(
            false,
            directory.resolve("secrets"),
            1,
            1,
            Map.of(Location.A, site, Location.B, site),
            nodes,
            List.of(),
            null,
            null);
    SecretsInitializer.createMissingSecrets(configuration);
    return configuration;
  }
}
