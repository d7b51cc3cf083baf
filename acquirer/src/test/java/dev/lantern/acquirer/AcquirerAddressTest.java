package dev.lantern.acquirer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

final class AcquirerAddressTest {
  @Test
  void recoversFromAFailedLookupAndSurvivesTheNext() {
    InetSocketAddress resolved = new InetSocketAddress(InetAddress.getLoopbackAddress(), 1);
    AtomicInteger lookupCount = new AtomicInteger();
    AcquirerAddress address =
        new AcquirerAddress(() ->
            lookupCount.incrementAndGet() == 2
                ? resolved
                : InetSocketAddress.createUnresolved("acquirer.test", 1));
    assertThat(address.getAddress().isUnresolved()).isTrue();

    await()
        .until(() -> {
          address.refreshAddress();
          return lookupCount.get() > 3;
        });

    assertThat(address.getAddress()).isEqualTo(resolved);
  }
}
