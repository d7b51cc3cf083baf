package dev.lantern.gateway.objects;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.Json;
import dev.lantern.gateway.validation.Expansions;
import dev.lantern.payments.proto.Decision;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.OperationView;
import dev.lantern.payments.proto.Outcome;
import java.io.StringWriter;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.JsonNode;

final class RefundWriterTest {
  @ParameterizedTest
  @CsvSource({"0, 0, 000000000001", "3, 0, 000000000003", "3, 2, 000000000002"})
  void showsTheReferenceUnderWhichTheAcquirerPaidTheRefund(
      long attemptReference, long adoptedReference, String expectedReference) {
    Decision.Builder decision =
        Decision.newBuilder()
            .setHasChargeEvents(true)
            .setAttemptReference(attemptReference)
            .setAdoptedReference(adoptedReference);

    JsonNode refund = writeRefund(Outcome.APPROVED, decision);

    assertThat(refund.get("id").asString()).isEqualTo("re_000000000001");
    assertThat(refund.at("/destination_details/card/reference").asString())
        .isEqualTo(expectedReference);
  }

  @ParameterizedTest
  @CsvSource({"APPROVED, false", "DECLINED, true", "PENDING, false"})
  void showsNoReferenceForAnUnpaidRefundOrOneOfAnEarlierFormat(
      Outcome outcome, boolean isOfFormat4) {
    JsonNode refund = writeRefund(outcome, Decision.newBuilder().setHasChargeEvents(isOfFormat4));

    assertThat(refund.has("destination_details")).isFalse();
  }

  private static JsonNode writeRefund(Outcome outcome, Decision.Builder decision) {
    Operation.Builder refund =
        Operation.newBuilder()
            .setKind(OperationKind.REFUND)
            .setReference(1)
            .setAmount(500)
            .setCurrency("usd")
            .setOutcome(outcome)
            .setDecision(decision);
    StringWriter text = new StringWriter();
    try (JsonGenerator json = Json.MAPPER.createGenerator(text)) {
      RefundWriter.writeRefund(
          json, OperationView.newBuilder().setOperation(refund).build(), Expansions.NONE, null);
    }
    return Json.MAPPER.readTree(text.toString());
  }
}
