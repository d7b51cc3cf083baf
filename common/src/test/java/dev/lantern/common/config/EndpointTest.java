package dev.lantern.common.config;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lantern.common.OperationException;
import org.junit.jupiter.api.Test;

final class EndpointTest {
  @Test
  void formatsAnIpv6AddressInAUri() {
    assertThat(Endpoint.parseEndpoint("[::1]:443").toHttpsUri("/ready"))
        .hasToString("https://[::1]:443/ready");
  }

  @Test
  void namesAHostThatAUriCannotHold() {
    assertThatThrownBy(() -> Endpoint.parseEndpoint("store_1:443").toHttpsUri("/ready"))
        .isInstanceOf(OperationException.class)
        .hasMessageContaining("host=store_1");
  }
}
