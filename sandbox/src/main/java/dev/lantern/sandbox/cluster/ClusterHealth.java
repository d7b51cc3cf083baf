package dev.lantern.sandbox.cluster;

import dev.lantern.common.admin.AdminClient;
import dev.lantern.common.admin.AdminException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The part of {@code lantern status --json} that scenarios wait for. */
public record ClusterHealth(
    long epoch,
    @Nullable String activeSite,
    boolean serving,
    boolean standbyInSync,
    boolean fullyReplicated,
    String witnessLeader,
    List<Node> nodes,
    List<Shard> shards,
    List<Takeover> epochHistory) {

  /** One node; {@code fault} tells why the witness counts it as failed. */
  public record Node(String name, @Nullable String fault, int leaderCount) {}

  /** One shard; {@code leader} is null during an election. */
  public record Shard(int shard, @Nullable String leader, Set<String> inSync) {}

  /** One change of epoch. */
  public record Takeover(long epoch, String activeSite, String reason) {}

  /** Asks the witnesses, and returns nothing while they have no leader. */
  static Optional<ClusterHealth> fetchHealth(AdminClient witnesses) {
    try {
      return Optional.of(witnesses.get("/v1/cluster", ClusterHealth.class));
    } catch (AdminException e) {
      return Optional.empty();
    }
  }

  public boolean isServingFrom(String site) {
    return serving && site.equals(activeSite);
  }

  /** Returns whether every node works and every shard has all its replicas. */
  public boolean isHealthy() {
    return serving && fullyReplicated && nodes.stream().allMatch(node -> node.fault() == null);
  }
}
