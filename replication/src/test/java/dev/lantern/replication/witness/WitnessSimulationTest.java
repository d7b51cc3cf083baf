package dev.lantern.replication.witness;

import dev.lantern.common.config.WitnessLayout;
import dev.lantern.replication.proto.OperatorAction;
import dev.lantern.replication.proto.OperatorCommand;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Runs random fault schedules against the witness group, under {@link SafetyChecker}. Set {@code
 * witness.seedCount} and {@code witness.firstSeed} for a longer run or to reproduce a failure.
 */
class WitnessSimulationTest {
  private static final int FAULT_COUNT = 40;
  private static final List<String> TARGETS =
      List.of("a-", "b-", "a-gateway", "b-gateway", "a-gateway-1", "a-store", "b-store-1", "log");

  @ParameterizedTest
  @EnumSource(WitnessLayout.class)
  void staysSafeAndRecoversUnderRandomFaults(WitnessLayout layout) {
    long firstSeed = Long.getLong("witness.firstSeed", 0);
    LongStream.range(firstSeed, firstSeed + Long.getLong("witness.seedCount", 300))
        .parallel()
        .forEach(seed -> {
          try {
            new Schedule(seed, layout).runSchedule();
          } catch (AssertionError | RuntimeException e) {
            throw new AssertionError(
                "Failed with witness.firstSeed=" + seed + ": " + e.getMessage(), e);
          }
        });
  }

  private static final class Schedule {
    private final WitnessCluster cluster;
    private final List<String> witnesses;
    private final RandomGenerator random;
    // R6 tolerates one witness at a time whose disk has lost fsynced data.
    private String damagedWitness = "witness-1";

    private Schedule(long seed, WitnessLayout layout) {
      cluster = new WitnessCluster(seed, WitnessCluster.createTopology(2, 2, layout));
      witnesses = cluster.topology.getWitnessNames();
      random = cluster.world.getRandom();
    }

    private void runSchedule() {
      cluster.startNodes("");
      cluster.waitUntilServing("a", 3000);
      cluster.lossProbability = random.nextBoolean() ? 0 : random.nextDouble(0.2);
      cluster.delayProbability = random.nextBoolean() ? 0 : random.nextDouble(0.2);
      witnesses.forEach(w -> cluster.getWitnessDisk(w).setMaxWriteMillis(1L << random.nextInt(9)));
      for (int count = 0; count < FAULT_COUNT; count++) {
        injectFault();
        cluster.runFor(random.nextLong(1L << random.nextInt(4, 13)));
      }
      cluster.lossProbability = 0;
      cluster.delayProbability = 0;
      witnesses.forEach(witness -> cluster.getWitnessDisk(witness).setMaxWriteMillis(5));
      healFaults();
      cluster.waitUntil(() -> cluster.isServing("a") || cluster.isServing("b"), 30_000);
    }

    private void injectFault() {
      String witness = selectElement(witnesses);
      String target = selectElement(TARGETS);
      switch (random.nextInt(16)) {
        case 0 -> cluster.killNodes(witness);
        case 1 ->
            (random.nextInt(4) == 0 ? witnesses : List.of(witness)).forEach(cluster::startNodes);
        case 2 -> damageDisk(witness);
        case 3 -> cluster.pauseNodes(random.nextBoolean() ? witness : target);
        case 4 ->
            cluster.cutBothWays(
                witness, random.nextBoolean() ? "witness" : selectElement(witnesses));
        case 5 -> cluster.cutOneWay(witness, selectElement(witnesses));
        case 6 -> cluster.cutBothWays(random.nextBoolean() ? witness : "witness", target);
        case 7 -> cluster.cutOneWay(random.nextBoolean() ? witness : "witness", target);
        case 8 ->
            cluster.startNodes(selectElement(List.of("a-gateway-1", "b-gateway-1", "a-store-1")));
        case 9 -> splitActiveSite(witness);
        case 10, 11 -> requestSwitchover();
        case 12 -> cluster.resumeNodes("");
        default -> healFaults();
      }
    }

    /** Leaves the gateways with one witness that has no peers, and so may have a stale view. */
    private void splitActiveSite(String witness) {
      witnesses.forEach(other -> cluster.cutBothWays(witness, other));
      witnesses.stream()
          .filter(other -> !other.equals(witness))
          .forEach(
              other -> cluster.cutBothWays(other, cluster.getView().getActiveSite() + "-gateway"));
    }

    private void damageDisk(String witness) {
      if (cluster.getWitness(damagedWitness).getView().getRevision() == 0) {
        return;
      }
      damagedWitness = witness;
      MemoryWitnessDisk disk = cluster.getWitnessDisk(witness);
      switch (random.nextInt(3)) {
        case 0 -> disk.erase();
        case 1 -> disk.flipBit(random);
        default -> disk.rollBack(random);
      }
      cluster.startNodes(witness);
    }

    private void requestSwitchover() {
      OperatorCommand command =
          OperatorCommand.newBuilder()
              .setAction(OperatorAction.OPERATOR_ACTION_SWITCHOVER)
              .setTarget(cluster.getView().getActiveSite().equals("a") ? "b" : "a")
              .build();
      cluster.findLeader().ifPresent(w -> cluster.getWitness(w).submitCommand(command, _ -> {}));
    }

    private void healFaults() {
      cluster.cuts.clear();
      cluster.resumeNodes("");
      witnesses.stream().filter(w -> !cluster.isRunning(w)).forEach(cluster::startNodes);
    }

    private String selectElement(List<String> elements) {
      return elements.get(random.nextInt(elements.size()));
    }
  }
}
