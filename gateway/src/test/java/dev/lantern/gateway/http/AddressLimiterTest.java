package dev.lantern.gateway.http;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class AddressLimiterTest {
  private final AddressLimiter limiter = new AddressLimiter();
  private final Map<Object, AddressLimiter.Slot> slotsByConnection = new HashMap<>();
  private final List<Object> evictedConnections = new ArrayList<>();
  private boolean isAuthenticated = true;
  private boolean closesEvictedConnections = true;

  @Test
  void keepsConnectionsForOtherAddresses() {
    assertThat(connectUntilRefused(_ -> "192.0.2.1")).isEqualTo(32_000);
    assertThat(connectUntilRefused(_ -> "192.0.2.2")).isEqualTo(970);
    assertThat(connectUntilRefused(index -> "198.51.100." + index)).isEqualTo(30);
  }

  @Test
  void givesAMerchantTheConnectionsOfFourFloodingAddresses() {
    floodFromFourAddresses();

    isAuthenticated = true;

    assertThat(connectUntilRefused(_ -> "198.51.100.1")).isGreaterThan(32_990);
  }

  @Test
  void evictsNoAuthenticatedConnection() {
    assertThat(connectUntilRefused(_ -> "198.51.100.1")).isEqualTo(32_000);
    List<Object> merchantConnections = List.copyOf(slotsByConnection.keySet());

    floodFromFourAddresses();

    assertThat(evictedConnections).isNotEmpty();
    assertThat(slotsByConnection.keySet().containsAll(merchantConnections)).isTrue();
  }

  @Test
  void boundsTheExcessWhileEvictedConnectionsStayOpen() {
    closesEvictedConnections = false;

    floodFromFourAddresses();

    assertThat(slotsByConnection).hasSize(33_000 + 64);
  }

  @Test
  void treatsAnIpv6SubnetAsOneAddress() {
    assertThat(connectUntilRefused(index -> "2001:db8::" + Integer.toHexString(index)))
        .isEqualTo(32_000);
    assertThat(connectUntilRefused(_ -> "2001:db8:0:1::1")).isEqualTo(970);
  }

  @Test
  void forgetsClosedConnections() {
    connectUntilRefused(_ -> "192.0.2.1");
    List.copyOf(slotsByConnection.keySet()).forEach(this::closeConnection);

    assertThat(connectUntilRefused(_ -> "192.0.2.1")).isEqualTo(32_000);
  }

  private void floodFromFourAddresses() {
    isAuthenticated = false;
    IntStream.rangeClosed(1, 4).forEach(host -> connectUntilRefused(_ -> "192.0.2." + host));
  }

  private int connectUntilRefused(IntFunction<String> addressByIndex) {
    for (int count = 0; ; count++) {
      Object connection = new Object();
      int evictedCount = evictedConnections.size();
      AddressLimiter.Slot slot =
          limiter.tryAddConnection(
              InetAddress.ofLiteral(addressByIndex.apply(count)),
              33_000 - slotsByConnection.size(),
              () -> evictedConnections.add(connection));
      if (slot == null) {
        return count;
      }
      slotsByConnection.put(connection, slot);
      if (isAuthenticated) {
        slot.markAuthenticated();
      }
      if (closesEvictedConnections && evictedConnections.size() > evictedCount) {
        closeConnection(evictedConnections.getLast());
      }
    }
  }

  private void closeConnection(Object connection) {
    Objects.requireNonNull(slotsByConnection.remove(connection)).release();
  }
}
