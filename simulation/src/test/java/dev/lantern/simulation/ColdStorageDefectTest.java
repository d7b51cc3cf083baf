package dev.lantern.simulation;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.lantern.common.config.ErasureSettings;
import dev.lantern.common.runtime.Location;
import dev.lantern.payments.proto.AuditReport;
import dev.lantern.payments.proto.AuditStarted;
import dev.lantern.payments.proto.GetAuditReport;
import dev.lantern.payments.proto.StartAudit;
import dev.lantern.replication.segment.SegmentFormat;
import dev.lantern.simulation.machine.GatewayMachine;
import dev.lantern.testkit.SimulatedWorld;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/** The open bugs of evicted segments. Cards expire after 20 s. */
class ColdStorageDefectTest {
  private static final int SHARD = 1;

  private final SimulatedWorld world = new SimulatedWorld(5);
  private final SimulatedCluster cluster = new SimulatedCluster(world, _ -> {}, 1);
  private final ClusterWaiter waiter = new ClusterWaiter(cluster);
  private final SimulatedColdStorage cold = new SimulatedColdStorage(cluster, 0);

  @BeforeEach
  void runPayments() {
    cluster.setErasureSettings(new ErasureSettings("20s", null, "28s", null));
    waiter.requireCondition("the cluster serves", cluster::isFullyRedundant);
    Merchants merchants = new Merchants(cluster);
    merchants.start();
    world.runFor(SECONDS.toNanos(15));
    merchants.stop();
  }

  @Test
  @ExpectedToFail(
      value = "F159: no store compares an object's erasure revision with its marker",
      withExceptions = MultipleFailuresError.class)
  void erasesAnObjectAgainThatADelayedUploadHasReplaced() {
    Map<String, ByteString> objects = cold.getObjects(Location.A, SHARD).getObjects();
    String name = objects.keySet().iterator().next();
    ByteString firstUpload = Objects.requireNonNull(objects.get(name));
    world.runFor(SECONDS.toNanos(90));
    assertThat(readRevision(name))
        .isGreaterThan(SegmentFormat.readErasureRevision(firstUpload.toByteArray()));
    long erasedRevision = readRevision(name);

    objects.put(name, firstUpload);
    world.runFor(SECONDS.toNanos(300));

    assertAll(() -> assertThat(readRevision(name)).isGreaterThanOrEqualTo(erasedRevision));
  }

  @Test
  @ExpectedToFail(
      value = "F147: an audit repeats an unavailable read without a limit",
      withExceptions = MultipleFailuresError.class)
  void endsAnAuditWhileASegmentIsUnreachable() {
    world.runFor(SECONDS.toNanos(90));
    assertThat(runAudit(1)).isEqualTo(AuditReport.Status.FINISHED);
    Stream.of(Location.A, Location.B)
        .forEach(site -> cold.getObjects(site, SHARD).setAvailable(false));

    AuditReport.Status status = runAudit(2);

    assertAll(() -> assertThat(status).isNotEqualTo(AuditReport.Status.RUNNING));
  }

  private long readRevision(String name) {
    ByteString file = cold.getObjects(Location.A, SHARD).getObjects().get(name);
    return SegmentFormat.readErasureRevision(Objects.requireNonNull(file).toByteArray());
  }

  /** Returns the audit's status after two minutes. */
  private AuditReport.Status runAudit(long auditId) {
    callShard(
        StartAudit.newBuilder().setAuditId(auditId).build(), AuditStarted.getDefaultInstance());
    world.runFor(SECONDS.toNanos(120));
    return callShard(
            GetAuditReport.newBuilder().setAuditId(auditId).build(),
            AuditReport.getDefaultInstance())
        .getStatus();
  }

  private <R extends Message> R callShard(Message request, R prototype) {
    List<R> responses = new ArrayList<>();
    cluster
        .getMachines(GatewayMachine.class)
        .getFirst()
        .useShardClient(client ->
            client.call(SHARD, request, prototype, SECONDS.toNanos(30), responses::add, () -> {}));
    waiter.requireCondition("the shard answers", () -> !responses.isEmpty());
    return responses.getFirst();
  }
}
