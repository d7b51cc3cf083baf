package dev.lantern.payments.merchants;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.lantern.common.runtime.FormatVersions;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.proto.LogPosition;
import dev.lantern.replication.shard.Leadership;
import dev.lantern.replication.shard.StateMachine;
import dev.lantern.replication.storage.MemoryDisk;
import dev.lantern.replication.storage.MemoryShardStorage;
import dev.lantern.testkit.SimulatedProcess;
import dev.lantern.testkit.SimulatedWorld;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StoredGatewayValuesTest {
  private final SimulatedWorld world = new SimulatedWorld(1);
  private final SimulatedProcess process = world.startProcess("store");
  private final MemoryDisk disk = new MemoryDisk();
  private final ClusterView.Builder view =
      ClusterView.newBuilder().setFormatVersion(FormatVersions.FORMAT_3);
  private Map<String, String> reportedValues = Map.of();

  @Test
  void keepsAValueThroughARestartAndAnElectionOfAnother() {
    leadWithValue("hmac.key", "first");
    leadWithValue("hmac.key", "second");
    leadWithValue("card-keys/2.key", "new");

    assertThat(reportedValues).isEqualTo(Map.of("hmac.key", "first", "card-keys/2.key", "new"));
  }

  @Test
  void replacesTheValuesOnAnOperatorsOrder() {
    leadWithValue("card-keys/1.key", "lost");
    view.getSettingsBuilder().setReplacesStoredValues(true);
    leadWithValue("hmac.key", "second");

    assertThat(reportedValues).isEqualTo(Map.of("hmac.key", "second"));
  }

  /** Opens the shard from its checkpoint, and leads until the next one is written. */
  private void leadWithValue(String name, String value) {
    view.getSettingsBuilder()
        .clearPermanentNames()
        .addPermanentNames(name)
        .putGatewayValues(name, value);
    StateMachine shard =
        SystemShard.openStateMachine(
            process, new MemoryShardStorage(process, disk), values -> reportedValues = values);
    LogPosition.Builder position = shard.getCheckpointPosition().toBuilder();
    shard.startLeading(
        (Leadership)
            Proxy.newProxyInstance(
                Leadership.class.getClassLoader(),
                new Class<?>[] {Leadership.class},
                (_, method, arguments) -> {
                  if (method.getName().equals("proposeCommand")) {
                    position.setIndex(position.getIndex() + 1);
                    shard.applyEntry(position.build(), 1, List.of((ByteString) arguments[0]));
                  }
                  return method.getName().equals("getClusterView") ? view.build() : null;
                }));
    world.runFor(SECONDS.toNanos(30));
    shard.close(false);
  }
}
