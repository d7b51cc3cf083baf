package dev.lantern.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

final class AddressLimiterTest {
  private final AddressLimiter limiter = new AddressLimiter();
  private int freeCount = 33_000;

  @Test
  void keepsConnectionsForOtherAddresses() {
    assertThat(connectUntilRefused(_ -> "192.0.2.1")).isEqualTo(32_000);
    assertThat(connectUntilRefused(_ -> "192.0.2.2")).isEqualTo(970);
    assertThat(connectUntilRefused(index -> "198.51.100." + index)).isEqualTo(30);
  }

  @Test
  @ExpectedToFail("4.1: a few addresses without an API key can take every connection")
  void keepsAConnectionForAMerchantBesideFourFloodingAddresses() {
    IntStream.rangeClosed(1, 4).forEach(host -> connectUntilRefused(_ -> "192.0.2." + host));

    assertThat(connectUntilRefused(_ -> "198.51.100.1")).isPositive();
  }

  @Test
  void treatsAnIpv6SubnetAsOneAddress() {
    assertThat(connectUntilRefused(index -> "2001:db8::" + Integer.toHexString(index)))
        .isEqualTo(32_000);
    assertThat(connectUntilRefused(_ -> "2001:db8:0:1::1")).isEqualTo(970);
  }

  @Test
  void forgetsClosedConnections() {
    for (int count = connectUntilRefused(_ -> "192.0.2.1"); count > 0; count--) {
      limiter.removeConnection(InetAddress.ofLiteral("192.0.2.1"));
      freeCount++;
    }

    assertThat(connectUntilRefused(_ -> "192.0.2.1")).isEqualTo(32_000);
  }

  private int connectUntilRefused(IntFunction<String> addressByIndex) {
    int count = 0;
    while (limiter.tryAddConnection(
        InetAddress.ofLiteral(addressByIndex.apply(count)), freeCount)) {
      count++;
      freeCount--;
    }
    return count;
  }
}
