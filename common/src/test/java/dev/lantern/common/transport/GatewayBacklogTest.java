package dev.lantern.common.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import dev.lantern.common.TestConfigurations;
import dev.lantern.common.config.ClusterConfiguration;
import dev.lantern.common.config.ConfigurationFile;
import dev.lantern.common.node.NodeLoop;
import dev.lantern.common.node.NodeRuntime;
import dev.lantern.common.runtime.Address;
import dev.lantern.common.security.SecretsInitializer;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A gateway sends faster than a store's loop handles its messages. */
final class GatewayBacklogTest {
  private static final Address STORE = new Address("a-store", 1);
  private static final BytesValue MESSAGE = BytesValue.of(ByteString.copyFrom(new byte[1024]));
  private static final int BURST_MESSAGE_COUNT = 3_000;

  private final AtomicInteger messageCount = new AtomicInteger();
  private final AtomicInteger maxIterationMessageCount = new AtomicInteger();
  private int iterationMessageCount;

  @Test
  void runsTheLoopsOtherTasksAfterEachRead(@TempDir Path directory) throws IOException {
    ClusterConfiguration configuration = TestConfigurations.createConfiguration(directory);
    SecretsInitializer.createMissingSecrets(configuration);
    Path file = directory.resolve("lantern.yaml");
    ConfigurationFile.write(file, configuration);
    try (NodeRuntime store = new NodeRuntime(file, STORE.node());
        NodeRuntime gateway = new NodeRuntime(file, "a-gateway")) {
      NodeLoop storeLoop = store.getWorkerLoops().getFirst();
      storeLoop
          .getNetwork()
          .register(MESSAGE.getDefaultInstanceForType(), (_, _) -> handleMessage(storeLoop));
      store.start();
      gateway.start();
      await()
          .until(() -> {
            sendMessages(gateway, 1);
            return messageCount.get() > 0;
          });

      sendMessages(gateway, BURST_MESSAGE_COUNT);
      await().atMost(Duration.ofSeconds(60)).until(() -> messageCount.get() > BURST_MESSAGE_COUNT);
    }

    // One read of 64 KiB can also complete a TLS record of 16 KiB.
    assertThat(maxIterationMessageCount.get()).isBetween(2, 64 + 16);
  }

  private static void sendMessages(NodeRuntime gateway, int count) {
    NodeLoop loop = gateway.getWorkerLoops().getFirst();
    loop.runAndWait(() -> {
      for (int index = 0; index < count; index++) {
        loop.getNetwork().send(STORE, MESSAGE);
      }
    });
  }

  private void handleMessage(NodeLoop loop) {
    if (iterationMessageCount++ == 0) {
      loop.execute(() -> iterationMessageCount = 0);
    }
    maxIterationMessageCount.accumulateAndGet(iterationMessageCount, Math::max);
    messageCount.incrementAndGet();
    LockSupport.parkNanos(100_000);
  }
}
