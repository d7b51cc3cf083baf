package dev.lantern.gateway.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.runtime.Address;
import dev.lantern.gateway.proto.EdgeStatus;
import org.junit.jupiter.api.Test;

final class EdgeDirectoryTest {
  private final EdgeDirectory directory = new EdgeDirectory();

  @Test
  void comparesAnEdgeWithTheMedianOfTheOthersAndNotWithTheBest() {
    long[] lagsNanos = {900, 1, 500, 600, 700, 800};
    for (int index = 0; index < lagsNanos.length; index++) {
      directory.recordStatus(
          new Address("edge-" + index, 1),
          EdgeStatus.newBuilder().setLagNanos(lagsNanos[index]).build(),
          0);
    }

    assertThat(directory.findOtherLagNanos("edge-0", 0)).hasValue(600);
  }
}
