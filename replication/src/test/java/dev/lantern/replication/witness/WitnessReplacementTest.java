package dev.lantern.replication.witness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.runtime.Topology;
import dev.lantern.replication.proto.OperatorAction;
import dev.lantern.replication.proto.OperatorCommand;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/**
 * Rule W4. Each witness and gateway has a configuration file of its own, and {@link SafetyChecker}
 * runs after every event. Set {@code witness.seedCount} for a longer run.
 */
class WitnessReplacementTest {
  private static final List<String> ORIGINAL = List.of("witness-1", "witness-2", "witness-3");
  private static final List<String> REPLACED = List.of("witness-1", "witness-2", "witness-4");

  private final ReplacementCluster replacement = new ReplacementCluster(1);
  private final WitnessCluster cluster = replacement.cluster;

  @Test
  void movesToTheSpreadLayoutAndBackWithoutALapseOfTheLease() {
    for (List<String> witnesses :
        List.of(
            List.of("witness-1", "a-witness-1", "witness-3"),
            List.of("witness-1", "a-witness-1", "b-witness-1"),
            List.of("witness-4", "a-witness-1", "b-witness-1"),
            List.of("witness-4", "witness-5", "b-witness-1"),
            List.of("witness-4", "witness-5", "witness-6"))) {
      replacement.startMissingWitnesses(witnesses);
      for (String node : replacement.listConfiguredNodes()) {
        replacement.updateFile(node, witnesses);
        assertUndisturbedFor(300);
      }
      assertUndisturbedFor(3000);
      replacement.killOtherWitnesses(witnesses);
      assertThat(witnesses).allMatch(witness -> cluster.findFault(witness).isEmpty());
    }

    assertThat(cluster.getView().getRecoveryHold()).isFalse();
    cluster.killNodes("witness-4");
    cluster.killNodes("a-");
    cluster.waitUntilServing("b", 2500);
  }

  @Test
  void replacesALostWitnessForWhichARestartedOneWaits() {
    cluster.killNodes("witness-3");
    cluster.startNodes("witness-1");
    cluster.waitUntil(() -> !cluster.holdsLease("a"), 2000);

    replacement.updateAllFiles(REPLACED);
    replacement.startMissingWitnesses(REPLACED);

    cluster.waitUntilServing("a", 2000);
  }

  @Test
  void endsALeaseThatARunningPredecessorSharesWithAStaleWitness() {
    List.of("witness-1", "witness-2").forEach(node -> replacement.updateFile(node, REPLACED));
    replacement.startMissingWitnesses(REPLACED);
    cluster.runFor(4000);

    cluster.cutBothWays("witness-1", "witness");
    cluster.cutBothWays("a-", "witness-2");
    cluster.cutBothWays("a-", "witness-4");
    cluster.cutBothWays("a-", "b-");

    cluster.waitUntil(() -> cluster.getView().getEpoch() == 2, 6000);
    assertThat(cluster.holdsLease("a")).isFalse();
  }

  @Test
  void formsNoSecondGroupWhenTwoWitnessesAreReplacedAtOnce() {
    List<String> witnesses = List.of("witness-1", "witness-4", "witness-5");
    replacement.updateFile("witness-1", witnesses);
    replacement.startMissingWitnesses(witnesses);
    cluster.runFor(2000);

    assertUndisturbedFor(5000);
    assertThat(cluster.getWitness("witness-4").getView().getRevision()).isZero();
    assertThat(cluster.getWitness("witness-4").describeObstacle())
        .contains(ORIGINAL.toString(), "one witness at a time");
  }

  @Test
  void countsAFormerWitnessOnlyAfterItHasRestartedAndRecovered() {
    List.of("witness-1", "witness-2").forEach(node -> replacement.updateFile(node, REPLACED));
    replacement.startMissingWitnesses(REPLACED);
    cluster.runFor(3000);

    replacement.updateFile("witness-1", ORIGINAL);
    cluster.cutBothWays("witness-1", "witness-2");
    cluster.runFor(5000);
    assertThat(List.of("witness-1", "witness-3")).noneMatch(w -> cluster.getWitness(w).isLeader());

    cluster.cuts.clear();
    replacement.updateFile("witness-2", ORIGINAL);
    cluster.killNodes("witness-4");
    cluster.startNodes("witness-3");
    cluster.runFor(4000);
    cluster.killNodes("witness-2");
    assertUndisturbedFor(5000);
  }

  @Test
  void staysSafeWhileFilesArriveLateAndPredecessorsKeepRunning() {
    LongStream.range(0, Long.getLong("witness.seedCount", 100))
        .parallel()
        .forEach(seed -> {
          try {
            new ReplacementCluster(seed).runRandomReplacements();
          } catch (AssertionError | RuntimeException e) {
            throw new AssertionError("Failed with seed=" + seed + ": " + e.getMessage(), e);
          }
        });
  }

  private void assertUndisturbedFor(long durationMillis) {
    assertThat(cluster.runUntil(() -> !cluster.isServing("a"), durationMillis)).isFalse();
  }

  private static final class ReplacementCluster {
    private static final int STEP_COUNT = 40;

    private final WitnessCluster cluster;
    private final RandomGenerator random;
    private final List<String> unusedWitnesses =
        new ArrayList<>(
            List.of("witness-4", "a-witness-1", "b-witness-1", "witness-5", "witness-6"));
    private final List<String> startedWitnesses = new ArrayList<>(ORIGINAL);

    private ReplacementCluster(long seed) {
      cluster = new WitnessCluster(seed, 2, 2);
      random = cluster.world.getRandom();
      for (String name : unusedWitnesses) {
        Location location =
            name.startsWith("witness") ? Location.THIRD : Location.parseSite(name.substring(0, 1));
        cluster.topology.addNodes(List.of(new Topology.Node(name, Role.WITNESS, location, 1)));
      }
      listConfiguredNodes().forEach(node -> updateFile(node, ORIGINAL));
      listNodes(ORIGINAL).forEach(node -> cluster.startNodes(node.name()));
      cluster.waitUntilServing("a", 3000);
      cluster.runFor(4000);
    }

    private void runRandomReplacements() {
      List<String> witnesses = new ArrayList<>(ORIGINAL);
      for (int step = 0; step < STEP_COUNT; step++) {
        String witness = selectElement(startedWitnesses);
        switch (random.nextInt(12)) {
          case 0 -> {
            if (!unusedWitnesses.isEmpty()) {
              witnesses.set(random.nextInt(witnesses.size()), unusedWitnesses.removeFirst());
              startMissingWitnesses(witnesses);
            }
          }
          case 1, 2 -> updateFile(selectElement(witnesses), witnesses);
          case 3 -> witnesses.forEach(node -> updateFile(node, witnesses));
          case 4 -> updateFile(selectElement(listConfiguredNodes()), witnesses);
          case 5 -> startedWitnesses.forEach(other -> cluster.cutBothWays(witness, other));
          case 6, 7 -> cluster.cutBothWays(witness, cluster.getView().getActiveSite() + "-");
          case 8 -> cluster.startNodes(selectElement(witnesses));
          case 9, 10 -> startedWitnesses.forEach(this::requestSwitchover);
          default -> cluster.cuts.clear();
        }
        cluster.runFor(random.nextLong(1L << random.nextInt(6, 13)));
      }
    }

    private void requestSwitchover(String witness) {
      WitnessNode node = cluster.getWitness(witness);
      node.submitCommand(
          OperatorCommand.newBuilder()
              .setAction(OperatorAction.OPERATOR_ACTION_SWITCHOVER)
              .setTarget(node.getView().getActiveSite().equals("a") ? "b" : "a")
              .build(),
          _ -> {});
    }

    private List<String> listConfiguredNodes() {
      List<String> nodes = new ArrayList<>(startedWitnesses);
      cluster.topology.getNodes(Role.GATEWAY).forEach(gateway -> nodes.add(gateway.name()));
      return nodes;
    }

    private void startMissingWitnesses(List<String> witnesses) {
      // The stores share one file.
      cluster.topology.updateNodes(listNodes(witnesses));
      for (String witness : witnesses) {
        if (!startedWitnesses.contains(witness)) {
          startedWitnesses.add(witness);
          updateFile(witness, witnesses);
          cluster.startNodes(witness);
        }
      }
    }

    private void killOtherWitnesses(List<String> witnesses) {
      startedWitnesses.stream().filter(w -> !witnesses.contains(w)).forEach(cluster::killNodes);
    }

    private void updateAllFiles(List<String> witnesses) {
      listConfiguredNodes().forEach(node -> updateFile(node, witnesses));
    }

    private void updateFile(String node, List<String> witnesses) {
      List<Topology.Node> nodes = listNodes(witnesses);
      cluster
          .topologiesByNode
          .computeIfAbsent(node, _ -> new Topology(nodes, 2))
          .updateNodes(nodes);
    }

    private List<Topology.Node> listNodes(List<String> witnesses) {
      return cluster.topology.getNodes().stream()
          .filter(node -> node.role() != Role.WITNESS || witnesses.contains(node.name()))
          .toList();
    }

    private String selectElement(List<String> elements) {
      return elements.get(random.nextInt(elements.size()));
    }
  }
}
