package dev.lantern.simulation;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.lantern.common.runtime.Location;
import dev.lantern.replication.proto.OperatorAction;
import dev.lantern.replication.proto.ReplicaReport;
import dev.lantern.replication.proto.SegmentCounts;
import dev.lantern.replication.proto.ShardMessage;
import dev.lantern.replication.storage.MemoryDisk;
import dev.lantern.replication.storage.MemoryObjects;
import dev.lantern.simulation.machine.Machine;
import dev.lantern.simulation.machine.ReplicaMachine;
import dev.lantern.testkit.SimulatedWorld;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ColdStorageTest {
  private static final int SHARD = 1;
  private static final int SCHEDULE_COUNT = 30;

  private final SimulatedWorld world = new SimulatedWorld(5);
  private final SimulatedCluster cluster = new SimulatedCluster(world, _ -> {}, 1);
  private final ClusterWaiter waiter = new ClusterWaiter(cluster);
  private final Merchants merchants = new Merchants(cluster);
  private SimulatedColdStorage cold;

  @Test
  void keepsEveryPromiseUnderRandomFaults() {
    Simulator simulator = new Simulator(ColdSchedule::runSchedule);

    simulator.runSchedules(0, SCHEDULE_COUNT);

    assertThat(simulator.getFailuresBySeed()).as("run bin/simulate SEED 1 cold").isEmpty();
    assertThat(simulator.formatSummary()).contains("passed=" + SCHEDULE_COUNT);
  }

  @Test
  void keepsEveryPromiseWhileCardsExpire() {
    Simulator simulator = new Simulator(ColdSchedule::runWithErasure);

    simulator.runSchedules(0, SCHEDULE_COUNT);

    assertThat(simulator.getFailuresBySeed()).as("run bin/simulate SEED 1 erasure").isEmpty();
    assertThat(simulator.formatSummary()).contains("passed=" + SCHEDULE_COUNT);
  }

  @Test
  void boundsTheLocalSegmentsByTheHotWindow() {
    startCluster(8_000);

    runPayments(60);
    world.runFor(SECONDS.toNanos(15));

    // A leader also keeps the recent segments that it searches for duplicates.
    assertThat(listCounts(Location.B))
        .isNotEmpty()
        .allSatisfy(counts -> {
          assertThat(counts.getLocalBytes()).isBetween(1L, 8_000L);
          assertThat(counts.getEvictedCount()).isPositive();
        });
  }

  @Test
  void deletesNoFileUntilTheOtherSiteHasACopy() {
    startCluster(0);
    findMachines(Location.B).forEach(Machine::kill);

    runPayments(20);
    world.runFor(SECONDS.toNanos(30));

    assertThat(cold.getObjects(Location.A, SHARD).getObjects()).isNotEmpty();
    assertThat(listCounts(Location.A)).allMatch(counts -> counts.getEvictedCount() == 0);
    findMachines(Location.B).forEach(Machine::start);
    waitUntilEvicted();
  }

  @Test
  void deletesNoFileWhileItsUploadFails() {
    startCluster(0);
    cold.getObjects(Location.A, SHARD).setAvailable(false);

    runPayments(20);
    world.runFor(SECONDS.toNanos(30));

    assertThat(listCounts(Location.A))
        .allMatch(counts -> counts.getEvictedCount() == 0 && counts.getHasUploadFailed());
    cold.getObjects(Location.A, SHARD).setAvailable(true);
    waitUntilEvicted();
  }

  @Test
  void servesNewPaymentsAndNoOldKeyWhileBothObjectStoresAreDown() {
    startEvictedCluster();
    setAvailable(false);
    int operationCount = countOperations();

    merchants.replayAllKeys();
    world.runFor(SECONDS.toNanos(20));
    assertThat(merchants.isFinished()).isFalse();
    assertThat(countOperations()).isEqualTo(operationCount);
    merchants.start();
    world.runFor(SECONDS.toNanos(10));
    merchants.stop();

    assertThat(countOperations()).isGreaterThan(operationCount + 20);
    setAvailable(true);
    waiter.requireCondition("every key is replayed", merchants::isFinished);
  }

  @Test
  void readsFromTheOtherSiteWhileItsOwnObjectStoreIsSlow() {
    startEvictedCluster();
    cold.getObjects(Location.A, SHARD).setLatencyNanos(SECONDS.toNanos(29));

    merchants.replayAllKeys();

    assertThat(waiter.waitUntil(merchants::isFinished, SECONDS.toNanos(10))).isTrue();
  }

  @Test
  void replacesACorruptObjectThatNoRequestReads() {
    startEvictedCluster();
    Map<String, ByteString> objects = cold.getObjects(Location.A, SHARD).getObjects();
    Map<String, ByteString> intactObjects = Map.copyOf(objects);
    objects.replaceAll((_, file) -> SimulatedColdStorage.damageFile(file));

    assertThat(waiter.waitUntil(() -> objects.equals(intactObjects), SECONDS.toNanos(300)))
        .isTrue();
  }

  /** The status and the other site count each object as a copy until its loss is found. */
  @Test
  void replacesEveryObjectOfAnEmptiedTargetAfterTheFirstLossIsFound() {
    startEvictedCluster();
    Map<String, ByteString> objects = cold.getObjects(Location.B, SHARD).getObjects();
    Map<String, ByteString> intactObjects = Map.copyOf(objects);
    assertThat(intactObjects).hasSizeGreaterThan(10);
    objects.clear();

    world.runFor(SECONDS.toNanos(30));

    assertThat(objects.keySet()).containsAll(intactObjects.keySet());
  }

  @Test
  void replacesTheObjectsThatFailEveryReadWhileTheServiceResponds() {
    startEvictedCluster();
    Map<String, ByteString> objects = cold.getObjects(Location.B, SHARD).getObjects();
    Map<String, ByteString> intactObjects = Map.copyOf(objects);
    objects.replaceAll((_, _) -> MemoryObjects.UNREADABLE);

    assertThat(waiter.waitUntil(() -> objects.equals(intactObjects), SECONDS.toNanos(300)))
        .isTrue();
  }

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void keepsTheFilesOfTheOtherSiteThatItReadDuringAnOutage(boolean isOtherSiteLost) {
    startEvictedCluster();
    cold.getObjects(Location.A, SHARD).setAvailable(false);
    merchants.replayAllKeys();
    waiter.requireCondition("every key is replayed", merchants::isFinished);
    if (isOtherSiteLost) {
      findMachines(Location.B).forEach(Machine::kill);
    }
    world.runFor(SECONDS.toNanos(2));
    List<Long> localByteCounts = listLocalByteCounts(Location.A);
    assertThat(localByteCounts).anyMatch(byteCount -> byteCount > 0);

    world.runFor(SECONDS.toNanos(30));

    assertThat(listLocalByteCounts(Location.A)).isEqualTo(localByteCounts);
  }

  @Test
  void reportsTheEvictedSegmentsAsUnreachableDuringAnOutage() {
    startEvictedCluster();
    cold.getObjects(Location.B, SHARD).setAvailable(false);
    world.runFor(SECONDS.toNanos(15));

    assertThat(listCounts(Location.B))
        .allMatch(counts -> counts.getUnreachableCount() == counts.getEvictedCount());
    cold.getObjects(Location.B, SHARD).setAvailable(true);
    world.runFor(SECONDS.toNanos(3));
    assertThat(listCounts(Location.B))
        .allMatch(counts -> counts.getUnreachableCount() == 0 && counts.getMissingCount() == 0);
  }

  /** In 75 s the scrubs of a site read too few objects to find the deleted one. */
  @Test
  void findsADeletedObjectInTheListingAfterAStart() {
    startCluster(0);
    runPayments(600);
    waitUntilEvicted();
    NavigableMap<String, ByteString> objects = cold.getObjects(Location.B, SHARD).getObjects();
    assertThat(objects).hasSizeGreaterThan(100);
    findMachines(Location.B).forEach(Machine::kill);
    String name = objects.pollFirstEntry().getKey();
    findMachines(Location.B).forEach(Machine::start);

    assertThat(waiter.waitUntil(() -> objects.containsKey(name), SECONDS.toNanos(75))).isTrue();
  }

  @Test
  void fetchesOneDamagedFileWhenEveryReplicaHasAnother() {
    startCluster(Long.MAX_VALUE);
    runPayments(40);
    List<MemoryDisk> disks =
        listReplicas(Location.A, Location.B).map(it -> it.getShardDisk(SHARD)).toList();
    Map<String, ByteString> files = disks.getFirst().getCheckpoint().getSegmentsMap();
    List<String> names = files.keySet().stream().sorted().toList();
    for (int index = 0; index < disks.size(); index++) {
      String name = names.get(index);
      disks.get(index).putSegment(name, SimulatedColdStorage.damageFile(files.get(name)));
    }
    long term = cluster.getView().getShards(SHARD).getTerm();

    merchants.replayAllKeys();
    waiter.requireCondition("every key is replayed", merchants::isFinished);

    assertThat(cluster.getView().getShards(SHARD).getTerm()).isEqualTo(term);
    assertThat(disks).anyMatch(disk -> disk.getCheckpoint().getSegmentsMap().equals(files));
  }

  @Test
  void anEmptySiteTakesOverBeforeItHasAnySegment() {
    startCluster(Long.MAX_VALUE);
    runPayments(120);
    findMachines(Location.B).forEach(Machine::losePower);
    cold.listStores(Location.B).forEach(store -> store.damageDisk(Machine.DiskDamage.WIPE));
    dropTransfers(name -> name.endsWith(".segment"));
    findMachines(Location.B).forEach(Machine::start);

    assertThat(waiter.waitUntil(this::isSiteBInSyncWithoutSegments, SECONDS.toNanos(60))).isTrue();
    dropTransfers(name -> name.startsWith("0-"));
    cluster.submitCommand(OperatorAction.OPERATOR_ACTION_SWITCHOVER, "b", () -> {});
    waiter.requireCondition(
        "site b is active", () -> cluster.getView().getActiveSite().equals("b"));
    int operationCount = countOperations();
    merchants.start();
    world.runFor(SECONDS.toNanos(10));
    merchants.stop();

    assertThat(countOperations()).isGreaterThan(operationCount + 20);
    assertThat(listCounts(Location.B)).allMatch(counts -> counts.getMissingCount() > 0);
    dropTransfers(_ -> false);
    merchants.replayAllKeys();
    waiter.requireCondition("every key is replayed", merchants::isFinished);
  }

  @Test
  void fetchesTheOtherSegmentsWhileTheNewestAreUnreachable() {
    startCluster(Long.MAX_VALUE);
    runPayments(120);
    findMachines(Location.B).forEach(Machine::losePower);
    cold.listStores(Location.B).forEach(store -> store.damageDisk(Machine.DiskDamage.WIPE));
    cluster.dropMessages(message ->
        message instanceof ShardMessage shardMessage
            && shardMessage.getHistory().hasSegmentResponse()
            && shardMessage.getHistory().getSegmentResponse().getFilesList().stream()
                .noneMatch(file -> file.getName().startsWith("0-")));
    findMachines(Location.B).forEach(Machine::start);

    BooleanSupplier hasOldestSegment =
        () ->
            listReplicas(Location.B)
                .allMatch(store ->
                    store.getShardDisk(SHARD).getCheckpoint().getSegmentsMap().keySet().stream()
                        .anyMatch(name -> name.startsWith("0-")));
    assertThat(waiter.waitUntil(hasOldestSegment, SECONDS.toNanos(180))).isTrue();
  }

  @Test
  void aRebuiltSiteFindsItsSegmentsInItsColdStorage() {
    startEvictedCluster();
    findMachines(Location.B).forEach(Machine::losePower);
    cold.listStores(Location.B).forEach(store -> store.damageDisk(Machine.DiskDamage.WIPE));
    dropTransfers(name -> name.endsWith(".segment"));
    findMachines(Location.B).forEach(Machine::start);

    waiter.requireCondition("site b is back", cluster::isFullyRedundant);
    waitUntilEvicted();
  }

  private boolean isSiteBInSyncWithoutSegments() {
    world.runFor(MILLISECONDS.toNanos(100));
    return cluster.isFullyRedundant()
        && listCounts(Location.B).stream().allMatch(counts -> counts.getMissingCount() > 0);
  }

  private void startCluster(long hotWindowBytes) {
    cold = new SimulatedColdStorage(cluster, hotWindowBytes);
    waiter.requireCondition("the cluster serves", cluster::isFullyRedundant);
  }

  private void startEvictedCluster() {
    startCluster(0);
    runPayments(120);
    waitUntilEvicted();
  }

  private void runPayments(int seconds) {
    merchants.start();
    world.runFor(SECONDS.toNanos(seconds));
    merchants.stop();
    waiter.requireCondition("every key gets an outcome", merchants::isFinished);
    world.runFor(SECONDS.toNanos(3));
  }

  /** The void queue can pin a few segments. */
  private void waitUntilEvicted() {
    world.runFor(SECONDS.toNanos(15));
    waiter.requireCondition(
        "the segments are evicted",
        () ->
            listCounts(Location.A, Location.B).stream()
                .allMatch(counts -> counts.getEvictedCount() > 0 && counts.getMissingCount() == 0));
  }

  private void setAvailable(boolean isAvailable) {
    Stream.of(Location.A, Location.B)
        .forEach(site -> cold.getObjects(site, SHARD).setAvailable(isAvailable));
  }

  private void dropTransfers(Predicate<String> fileSelector) {
    cluster.dropMessages(message ->
        message instanceof ShardMessage shardMessage
            && fileSelector.test(shardMessage.getHistory().getRangeRequest().getFileName()));
  }

  private Stream<ReplicaMachine> listReplicas(Location... sites) {
    List<String> replicas = cluster.getView().getShards(SHARD).getReplicasList();
    return Stream.of(sites)
        .flatMap(site -> cold.listStores(site).stream())
        .filter(store -> replicas.contains(store.getNode().name()));
  }

  private List<SegmentCounts> listCounts(Location... sites) {
    return listReplicas(sites)
        .map(store ->
            store.createReport().getReplicasList().stream()
                .filter(report -> report.getShard() == SHARD)
                .findFirst()
                .orElse(ReplicaReport.getDefaultInstance())
                .getSegments())
        .toList();
  }

  private List<Long> listLocalByteCounts(Location site) {
    return listCounts(site).stream().map(SegmentCounts::getLocalBytes).toList();
  }

  private int countOperations() {
    return cluster.getPaymentChecker().getFinalOperations().size();
  }

  private List<Machine> findMachines(Location site) {
    return cluster.getMachines().stream().filter(m -> m.getNode().location() == site).toList();
  }
}
