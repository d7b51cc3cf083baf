package dev.lantern.gateway.objects;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.Json;
import dev.lantern.common.JsonDocuments;
import dev.lantern.gateway.proto.CardBrand;
import dev.lantern.gateway.proto.ObjectDetails;
import dev.lantern.gateway.request.ApiError;
import dev.lantern.payments.acquirer.proto.DeclineReason;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.Outcome;
import java.util.Objects;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.JsonNode;

final class OperationErrorsTest {
  @ParameterizedTest
  @CsvSource({
    "VISA,04,'',card_declined,pickup_card,do_not_try_again",
    "VISA,05,'',card_declined,generic_decline,try_again_later",
    "VISA,07,'',card_declined,pickup_card,do_not_try_again",
    "VISA,14,'',incorrect_number,incorrect_number,do_not_try_again",
    "VISA,15,'',incorrect_number,incorrect_number,do_not_try_again",
    "VISA,46,'',card_declined,invalid_account,do_not_try_again",
    "VISA,61,'',card_declined,card_velocity_exceeded,try_again_later",
    "VISA,65,'',card_declined,withdrawal_count_limit_exceeded,try_again_later",
    "VISA,82,'',incorrect_cvc,incorrect_cvc,confirm_card_data",
    "VISA,1A,'',authentication_required,authentication_required,confirm_card_data",
    "VISA,R0,'',card_declined,stop_payment_order,do_not_try_again",
    "VISA,R1,'',card_declined,revocation_of_authorization,do_not_try_again",
    "VISA,R3,'',card_declined,revocation_of_all_authorizations,do_not_try_again",
    "MASTERCARD,51,25,card_declined,insufficient_funds,try_again_later",
    "MASTERCARD,79,01,card_declined,generic_decline,confirm_card_data",
    "MASTERCARD,79,03,card_declined,generic_decline,do_not_try_again",
    "MASTERCARD,82,02,card_declined,generic_decline,try_again_later",
    "MASTERCARD,83,21,card_declined,generic_decline,do_not_try_again"
  })
  void advisesByTheNetworksCodes(
      CardBrand brand,
      String responseCode,
      String networkAdvice,
      String code,
      String declineCode,
      String advice) {
    ObjectDetails.Builder details = ObjectDetails.newBuilder();
    details.getPaymentMethodBuilder().setBrand(brand);
    Operation.Builder payment =
        createDecline(DeclineReason.DECLINE_REASON_GENERIC)
            .setDetails(details.build().toByteString());
    payment
        .getDecisionBuilder()
        .getNetworkDeclineBuilder()
        .setResponseCode(responseCode)
        .setAdviceCode(networkAdvice);

    JsonNode error = renderObject(getError(payment)::writeProperties);
    JsonNode outcome =
        renderObject(json -> ChargeOutcomes.writeOutcome(json, getError(payment))).get("outcome");

    assertThat(error.get("code").asString()).isEqualTo(code);
    assertThat(error.get("decline_code").asString()).isEqualTo(declineCode);
    assertThat(outcome.get("reason").asString()).isEqualTo(declineCode);
    for (JsonNode object : new JsonNode[] {error, outcome}) {
      assertThat(object.get("advice_code").asString()).isEqualTo(advice);
      assertThat(object.get("network_decline_code").asString()).isEqualTo(responseCode);
      assertThat(object.path("network_advice_code").asString("")).isEqualTo(networkAdvice);
    }
  }

  @Test
  void advisesByTheReasonWhenTheAcquirerGivesNoCode() {
    Operation.Builder payment = createDecline(DeclineReason.DECLINE_REASON_STOLEN_CARD);
    payment.getDecisionBuilder().getNetworkDeclineBuilder();

    JsonNode error = renderObject(getError(payment)::writeProperties);

    assertThat(error.get("advice_code").asString()).isEqualTo("do_not_try_again");
    assertThat(error.has("network_decline_code")).isFalse();
  }

  @Test
  void addsNothingToADeclineOfAnEarlierFormat() {
    ApiError error = getError(createDecline(DeclineReason.DECLINE_REASON_STOLEN_CARD));

    assertThat(renderObject(error::writeProperties).propertyNames())
        .containsExactly("type", "code", "decline_code", "message");
  }

  private static Operation.Builder createDecline(DeclineReason reason) {
    Operation.Builder payment = Operation.newBuilder().setOutcome(Outcome.DECLINED);
    payment.getDecisionBuilder().setDeclineReason(reason);
    return payment;
  }

  private static ApiError getError(Operation.Builder payment) {
    return Objects.requireNonNull(OperationErrors.findError(payment.build()));
  }

  private static JsonNode renderObject(Consumer<JsonGenerator> propertyWriter) {
    return Json.MAPPER.readTree(
        JsonDocuments.renderDocument(json -> {
          propertyWriter.accept(json.writeStartObject());
          json.writeEndObject();
        }));
  }
}
