package dev.lantern.gateway.dispatch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import dev.lantern.payments.client.CvcClient;
import dev.lantern.payments.client.SendCondition;
import dev.lantern.payments.proto.EraseData;
import dev.lantern.payments.proto.FindOperationResponse;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.Outcome;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;
import tools.jackson.databind.JsonNode;

/** The open bugs in the erasure of stored cards. */
final class StoredCardDefectTest extends StoredCardTestBase {
  @Test
  @ExpectedToFail(
      value = "F153: an update binds only a card that it names",
      withExceptions = MultipleFailuresError.class)
  void bindsTheCardOfASetupIntentThatGetsItsCustomerLater() {
    String customerId = createCustomer();
    JsonNode setup = sendPost(SETUPS, CARD_DATA.substring(1));
    sendPost(SETUPS + "/" + setup.get("id").asString(), "customer=" + customerId);
    assertThat(gateway.getStatuses()).endsWith(200, 200);

    JsonNode response =
        sendPayment(setup.get("payment_method").asString() + "&customer=" + createCustomer());

    assertAll(() -> assertThat(getErrorCode(response)).isEqualTo(UNEXPECTED_STATE));
  }

  @Test
  @ExpectedToFail(
      value = "F155: only the gateway that sees the decline erases the card",
      withExceptions = MultipleFailuresError.class)
  void refusesACardWhoseDeclineNoGatewayHasApplied() {
    String cardId = storeCard(CARD_WITH_CVC);
    paymentOutcome = Outcome.DECLINED;
    // Omitting reportPaymentResult models a gateway that fails after the commit.
    sendPayment(cardId);
    assertThat(gateway.submittedCard.getCvc()).isEqualTo("123");
    world.runFor(CvcClient.LIFETIME_NANOS);
    cvcsByHash.clear();
    paymentOutcome = Outcome.APPROVED;

    JsonNode response = sendPayment(cardId);

    assertAll(() -> assertThat(getErrorCode(response)).isEqualTo(UNEXPECTED_STATE));
  }

  @Test
  @ExpectedToFail(
      value = "F155: each of several concurrent attempts counts as the first",
      withExceptions = MultipleFailuresError.class)
  void keepsACardWhoseCvcAConcurrentPaymentHadApproved() {
    String cardId = storeCard(CARD_WITH_CVC);
    paymentOutcome = Outcome.PENDING;
    sendPayment(cardId);
    SendCondition firstCondition = gateway.submittedCondition;
    Operation firstPayment = getLatestRecord().getView().getOperation();
    paymentOutcome = Outcome.APPROVED;
    sendPayment(cardId);
    reportPaymentResult();
    assertThat(gateway.getStatuses()).endsWith(200);

    firstCondition.handleResult(
        createResult(firstPayment.toBuilder().setOutcome(Outcome.DECLINED).build()));
    world.runFor(TimeUnit.SECONDS.toNanos(1));

    assertAll(() -> assertThat(erasures).isEmpty());
  }

  @Test
  @ExpectedToFail(
      value = "F153: only encrypted content links such a card to its customer",
      withExceptions = MultipleFailuresError.class)
  void redactsACardThatRelease040LeftUnboundWithItsCustomer() {
    String cardId = storeCard(CARD);
    long cardReference = getLatestReference();
    FindOperationResponse unboundCard = getLatestRecord();
    String customerId = createCustomer();
    sendPost(SETUPS, "confirm=true&customer=" + customerId + "&payment_method=" + cardId);
    assertThat(gateway.getStatuses()).endsWith(402);
    // Release 0.4.0 committed no binding for a declined verification.
    gateway.responsesByReference.put(cardReference, unboundCard);

    String jobId = sendPost(JOBS, "objects[customers][]=" + customerId).get("id").asString();
    sendPost(JOBS + "/" + jobId + "/run", "");

    assertThat(erasures).map(EraseData::getTarget).contains(EraseData.Target.CUSTOMER_OBJECTS);
    assertAll(() -> assertThat(erasures).map(EraseData::getReference).contains(cardReference));
  }
}
