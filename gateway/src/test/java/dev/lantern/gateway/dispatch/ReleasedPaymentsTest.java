package dev.lantern.gateway.dispatch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.runtime.Location;
import dev.lantern.common.runtime.Role;
import dev.lantern.common.runtime.Topology;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.proto.FindOperationResponse;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.testkit.SimulatedWorld;
import java.io.IOException;
import java.io.InputStream;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Compares fingerprints and response bytes with those of release 0.1.0, which wrote {@code
 * released-payments.txt}. A difference would refuse a retry or change a replay, so the file is
 * never regenerated.
 */
final class ReleasedPaymentsTest {
  private static final String PATH = "/v1/payment_intents";
  private static final long REFERENCE = References.createReference(1, 123_456_789);

  private final SimulatedWorld world = new SimulatedWorld(1);
  private final SimulatedGateway gateway =
      new SimulatedGateway(
          world.startProcess("a"),
          new Topology(List.of(new Topology.Node("a", Role.GATEWAY, Location.A, 1)), 1),
          false);

  /** Each paragraph of the file has one line for each parameter of the test. */
  static Stream<String[]> readPayments() throws IOException {
    try (InputStream file =
        ReleasedPaymentsTest.class.getResourceAsStream("/released-payments.txt")) {
      return Stream.of(new String(file.readAllBytes(), UTF_8).split("\n\n"))
          .map(paragraph -> paragraph.lines().toArray(String[]::new));
    }
  }

  @ParameterizedTest(name = "{1}")
  @MethodSource("readPayments")
  void keepsFingerprintAndResponseBytes(
      String form, String expectedFingerprint, String expectedApproval, String expectedDecline) {
    gateway.startServing(1);

    assertThat(sendRequest("POST", PATH, form)).isEqualTo(expectedApproval);
    Operation payment = gateway.submissions.getLast();
    assertThat(HexFormat.of().formatHex(payment.getFingerprint().toByteArray()))
        .isEqualTo(expectedFingerprint);

    Operation decline =
        payment.toBuilder()
            .setReference(REFERENCE)
            .setCreatedAtMs(1_800_000_000_999L)
            .setOutcome(Outcome.DECLINED)
            .build();
    gateway.findResponse =
        FindOperationResponse.newBuilder().setView(Operations.createView(decline)).build();
    assertThat(sendRequest("GET", References.formatId(PATH + "/pi_", REFERENCE), ""))
        .isEqualTo(expectedDecline);
  }

  private String sendRequest(String method, String path, String form) {
    gateway.sendRequest(method, path, form);
    world.runFor(TimeUnit.SECONDS.toNanos(2));
    return new String(gateway.responses.getLast().getBody(), UTF_8);
  }
}
