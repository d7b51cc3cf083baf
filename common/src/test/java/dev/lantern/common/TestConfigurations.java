package dev.lantern.common;

import dev.lantern.common.config.ClusterConfiguration;
import dev.lantern.common.config.Endpoint;
import dev.lantern.common.config.NodeConfiguration;
import dev.lantern.common.config.ServiceAddress;
import dev.lantern.common.config.SiteConfiguration;
import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Role;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;

/** Configurations whose nodes each have a random loopback address, so that ports never collide. */
public final class TestConfigurations {
  private TestConfigurations() {}

  public static ClusterConfiguration createConfiguration(Path directory) {
    SiteConfiguration site = new SiteConfiguration(new Endpoint("localhost", 8443));
    return new ClusterConfiguration(
        false,
        directory.resolve("secrets"),
        4,
        1,
        Map.of(Location.A, site, Location.B, site),
        List.of(
            createNode(directory, "a-gateway", Role.GATEWAY, Location.A),
            createNode(directory, "b-gateway", Role.GATEWAY, Location.B),
            createNode(directory, "a-store", Role.STORE, Location.A),
            createNode(directory, "b-store", Role.STORE, Location.B),
            createNode(directory, "log-replica", Role.LOG_REPLICA, Location.THIRD),
            createNode(directory, "witness-1", Role.WITNESS, Location.THIRD),
            createNode(directory, "witness-2", Role.WITNESS, Location.THIRD),
            createNode(directory, "witness-3", Role.WITNESS, Location.THIRD)),
        List.of(),
        null,
        null);
  }

  public static NodeConfiguration createNode(
      Path directory, String name, Role role, Location location) {
    String host = createLoopbackHost();
    return new NodeConfiguration(
        name,
        role,
        location,
        role == Role.WITNESS ? 0 : 2,
        directory.resolve(name),
        ServiceAddress.of(new Endpoint(host, 11_400)),
        ServiceAddress.of(new Endpoint(host, 11_401)),
        role == Role.GATEWAY ? ServiceAddress.of(new Endpoint(host, 11_402)) : null);
  }

  public static String createLoopbackHost() {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    return "127.%d.%d.%d"
        .formatted(random.nextInt(200, 250), random.nextInt(256), random.nextInt(1, 255));
  }
}
