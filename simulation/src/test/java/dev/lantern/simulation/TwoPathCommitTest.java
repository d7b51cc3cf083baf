package dev.lantern.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Message;
import dev.lantern.common.proto.RpcRequest;
import dev.lantern.common.proto.RpcResponse;
import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.MessageTypes;
import dev.lantern.payments.proto.BeginIntent;
import dev.lantern.payments.proto.RecordOutcome;
import dev.lantern.replication.proto.OperatorAction;
import dev.lantern.replication.proto.ShardConfiguration;
import dev.lantern.simulation.machine.Machine;
import dev.lantern.simulation.machine.ReplicaMachine;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * What the two commit paths gain and cost. The simulated round trips are 60 to 75 ms between the
 * sites, and 30 to 38 ms to the third location. One disk operation in 20 takes up to 80 ms.
 */
class TwoPathCommitTest {
  private static final long STEP_MS = 10;

  /** Above what the disks alone cause, and far below the stalls of these tests. */
  private static final long UNDISTURBED_MS = 260;

  /** A cluster with two replicas in each site and two log replicas. */
  private static final long SEED =
      LongStream.iterate(1, seed -> seed + 1)
          .filter(TwoPathCommitTest::hasFullShape)
          .findFirst()
          .orElseThrow();

  private SettlementFixture fixture = new SettlementFixture(AcquirerContract.A, SEED);
  private final CallTimer intents = new CallTimer(BeginIntent.getDefaultInstance());
  private final CallTimer outcomes = new CallTimer(RecordOutcome.getDefaultInstance());

  @Test
  void commitsAnOutcomeThroughTheThirdLocationAndGrantsAfterTheStandby() {
    runPayments(2000, _ -> {});

    assertThat(outcomes.getPercentileMs(25)).isLessThan(50);
    assertThat(intents.latenciesMs).isNotEmpty().allMatch(ms -> ms >= 60);
    assertThat(intents.getPercentileMs(50)).isLessThan(85);
  }

  @ParameterizedTest
  @CsvSource({"B, 450, 500", "B, 2000, 3000", "THIRD, 450, 500", "THIRD, 400, 1000"})
  void waitsForNoSingleSlowMemberOfAnotherLocation(Location location, long stallMs, long periodMs) {
    Machine member = listFollowers(location).getFirst();

    runPayments(20_000, timeMs -> member.setPaused(timeMs % periodMs < stallMs));

    assertThat(intents.getMaximumMs()).isLessThan(UNDISTURBED_MS);
    assertThat(outcomes.getMaximumMs()).isLessThan(UNDISTURBED_MS);
  }

  @ParameterizedTest
  @CsvSource({"450, 500", "200, 400", "350, 2000", "2000, 2500"})
  void removesASlowFollowerAtTheLeadersSiteAndKeepsItOut(long stallMs, long periodMs) {
    Machine follower = listFollowers(Location.A).getFirst();
    LongConsumer stall = timeMs -> follower.setDiskHung(timeMs % periodMs < stallMs);
    intents.shard = 1;

    runPayments(5000, stall);
    assertThat(intents.getMaximumMs()).isLessThan(350);
    assertThat(isMember(follower)).isFalse();

    runPayments(20_000, stall);
    assertThat(intents.latenciesMs.stream().filter(ms -> ms > 200).count())
        .isLessThan(intents.latenciesMs.size() / 100);

    follower.setDiskHung(false);
    fixture.waitUntil("it returns", () -> isMember(follower), Duration.ofSeconds(35));
  }

  @Test
  void readmitsAStandbyThatStallsLessOftenThanTheWitnessesList() {
    List<Machine> standbys = listFollowers(Location.B);
    long[] absentMs = {0};
    long[] longestAbsenceMs = {0};

    runPayments(
        120_000,
        timeMs -> {
          standbys.forEach(standby -> standby.setDiskHung(timeMs % 8_000 < 400));
          absentMs[0] = standbys.stream().anyMatch(this::isMember) ? 0 : absentMs[0] + STEP_MS;
          longestAbsenceMs[0] = Math.max(longestAbsenceMs[0], absentMs[0]);
        });

    assertThat(longestAbsenceMs[0]).isBetween(16_000L, 35_000L);
  }

  @ParameterizedTest
  @CsvSource({"true, 0", "true, 20", "false, 0", "false, 30"})
  void delaysGrantsBrieflyWhenTheStandbyIsLost(boolean isKilled, long offsetMs) {
    runPayments(
        3000,
        timeMs -> {
          if (timeMs == 500 + offsetMs && isKilled) {
            fixture.applyToSite(Location.B, Machine::kill);
          } else if (timeMs == 500 + offsetMs) {
            cutSites();
          }
        });

    assertThat(intents.getMaximumMs()).isBetween(100L, 360L);
    assertThat(outcomes.getMaximumMs()).isLessThan(UNDISTURBED_MS);
    assertThat(getShard().hasBase()).isTrue();
  }

  @Test
  void takesOverWithOutcomesThatOnlyTheLogReplicasHave() {
    runPayments(1000, _ -> {});
    submitPaymentsAndCutSites();

    fixture.applyToSite(Location.A, Machine::kill);

    fixture.waitUntil("site b leads", () -> isInstalledInEpoch(2), Duration.ofSeconds(5));
    fixture.runFor(Duration.ofSeconds(30));
    fixture.closeBatch();
    fixture.checkSettlement();
  }

  @Test
  void needsAnAdoptionWhenTheActiveSiteAndTheLogReplicasAreLostTogether() {
    fixture.applyToSite(Location.A, Machine::kill);
    listFollowers(Location.THIRD).forEach(Machine::kill);
    fixture.runFor(Duration.ofSeconds(5));

    submitCommand(OperatorAction.OPERATOR_ACTION_RETIRE_SITE, "a");
    fixture.runFor(Duration.ofSeconds(10));
    assertThat(isInstalledInEpoch(2)).isFalse();

    submitCommand(OperatorAction.OPERATOR_ACTION_ADOPT_SURVIVORS, "");
    fixture.waitUntil("site b leads", () -> isInstalledInEpoch(2), Duration.ofSeconds(15));
    assertThat(fixture.cluster.getView().getRecoveryHold()).isTrue();
  }

  @Test
  void refillsErasedLogReplicasFromTheBase() {
    runPayments(3000, _ -> {});
    for (Machine replica : listFollowers(Location.THIRD)) {
      replica.kill();
      replica.damageDisk(Machine.DiskDamage.WIPE);
      replica.start();
    }
    runPayments(5000, _ -> {});
    assertThat(intents.getMaximumMs()).isLessThan(UNDISTURBED_MS);
    assertThat(getShard().getInSyncCount()).isEqualTo(6);
    submitPaymentsAndCutSites();

    fixture.applyToSite(Location.A, Machine::kill);

    fixture.waitUntil("site b leads", () -> isInstalledInEpoch(2), Duration.ofSeconds(5));
  }

  @Test
  void readmitsALogReplicaWithoutABackoff() {
    Machine replica = listFollowers(Location.THIRD).getFirst();

    for (int restartCount = 0; restartCount < 4; restartCount++) {
      replica.kill();
      fixture.waitUntil("it leaves", () -> !isMember(replica), Duration.ofSeconds(2));
      replica.start();
      fixture.waitUntil("it joins", () -> isMember(replica), Duration.ofSeconds(1));
    }
  }

  @Test
  void trimsTheLogReplicasBehindTheBase() {
    runPayments(20_000, _ -> {});

    for (Machine replica : listFollowers(Location.THIRD)) {
      var report = ((ReplicaMachine) replica).createReport().getReplicas(1);
      assertThat(report.getStartIndex()).isGreaterThan(report.getLast().getIndex() * 3 / 4);
    }
  }

  @Test
  void keepsOnePathUntilTheFormatIsRaised() {
    List<RollingUpgrade> upgrades = new ArrayList<>();
    fixture =
        new SettlementFixture(
            SEED,
            Duration.ofHours(12),
            time -> List.of(AcquirerContract.A.createProfile(time, AcquirerContract.A.recovery)),
            cluster -> upgrades.add(new RollingUpgrade(cluster)));
    runPayments(3000, _ -> {});
    assertThat(getShard().getInSyncCount()).isEqualTo(4);
    assertThat(outcomes.latenciesMs).isNotEmpty().allMatch(ms -> ms >= 60);

    upgrades.getFirst().finishUpgrade();
    runPayments(3000, _ -> {});

    assertThat(intents.getMaximumMs()).isLessThan(UNDISTURBED_MS);
    assertThat(getShard().getInSyncCount()).isEqualTo(6);
    runPayments(3000, _ -> {});
    assertThat(outcomes.getPercentileMs(25)).isLessThan(50);
  }

  private static boolean hasFullShape(long seed) {
    SimulatedCluster cluster = new SettlementFixture(AcquirerContract.A, seed).cluster;
    return cluster.getView().getShards(1).getInSyncCount() == 6;
  }

  /** Submits 50 payments a second. {@code injectFault} receives the time since this call. */
  private void runPayments(long durationMs, LongConsumer injectFault) {
    intents.latenciesMs.clear();
    outcomes.latenciesMs.clear();
    fixture.cluster.setMessageObserver(intents.andThen(outcomes));
    for (long timeMs = 0; timeMs < durationMs; timeMs += STEP_MS) {
      injectFault.accept(timeMs);
      if (timeMs % (2 * STEP_MS) == 0) {
        fixture.submitPayment();
      }
      fixture.runFor(Duration.ofMillis(STEP_MS));
    }
  }

  /** Returns when outcomes have committed without the standby, which is still in the set. */
  private void submitPaymentsAndCutSites() {
    runPayments(1000, _ -> {});
    cutSites();
    runPayments(150, _ -> {});
    assertThat(outcomes.latenciesMs).isNotEmpty();
    assertThat(getShard().getInstalledSite()).isEqualTo("a");
  }

  private void cutSites() {
    fixture
        .cluster
        .getNetwork()
        .addCut((from, to) ->
            from.location() != Location.THIRD && to.location() == from.location().getOtherSite());
  }

  private void submitCommand(OperatorAction action, String target) {
    List<OperatorAction> committed = new ArrayList<>();
    fixture.cluster.submitCommand(action, target, () -> committed.add(action));
    fixture.waitUntil("it commits", () -> !committed.isEmpty(), Duration.ofSeconds(1));
  }

  private ShardConfiguration getShard() {
    return fixture.cluster.getView().getShards(1);
  }

  private boolean isInstalledInEpoch(long epoch) {
    return fixture.cluster.getView().getShardsList().stream()
        .allMatch(
            shard -> shard.getEpoch() == epoch && shard.getInstalledTerm() == shard.getTerm());
  }

  private boolean isMember(Machine machine) {
    return getShard().getInSyncList().stream()
        .anyMatch(member -> member.getNode().equals(machine.getNode().name()));
  }

  private List<Machine> listFollowers(Location location) {
    return fixture.cluster.getMachines().stream()
        .filter(machine -> machine.getNode().location() == location && isMember(machine))
        .filter(machine -> !machine.getNode().name().equals(getShard().getLeader().getNode()))
        .toList();
  }

  /** Times the gateways' requests of one type, from their first transmission. */
  private final class CallTimer implements Consumer<Message> {
    private final int typeId;
    private final Map<Long, Long> startTimesMs = new HashMap<>();
    private final List<Long> latenciesMs = new ArrayList<>();

    /** The only shard to time, or 0 for all. */
    private int shard;

    private CallTimer(Message prototype) {
      this.typeId = MessageTypes.getTypeId(prototype);
    }

    @Override
    public void accept(Message message) {
      if (message instanceof RpcRequest request
          && request.getTypeId() == typeId
          && (shard == 0 || request.getScope() == shard)) {
        startTimesMs.putIfAbsent(request.getId(), fixture.getNowMs());
      } else if (message instanceof RpcResponse response
          && startTimesMs.remove(response.getId()) instanceof Long startMs) {
        latenciesMs.add(fixture.getNowMs() - startMs);
      }
    }

    private long getPercentileMs(int percent) {
      return latenciesMs.stream().sorted().toList().get(latenciesMs.size() * percent / 100);
    }

    private long getMaximumMs() {
      return latenciesMs.stream().max(Long::compare).orElseThrow();
    }
  }
}
