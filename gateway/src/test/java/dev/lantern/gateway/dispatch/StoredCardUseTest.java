package dev.lantern.gateway.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.lantern.gateway.card.CardCipher;
import dev.lantern.gateway.objects.ObjectFields;
import dev.lantern.gateway.objects.PaymentMethodIds;
import dev.lantern.gateway.proto.ObjectDetails;
import dev.lantern.gateway.proto.PaymentMethodDetails;
import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.acquirer.proto.AuthorizeCall;
import dev.lantern.payments.client.SendCondition;
import dev.lantern.payments.client.SubmissionResult;
import dev.lantern.payments.erasure.RepairPlanner;
import dev.lantern.payments.merchants.ApiKeys;
import dev.lantern.payments.merchants.PublishableKeys;
import dev.lantern.payments.merchants.proto.MerchantOptions;
import dev.lantern.payments.proto.CustomerChange;
import dev.lantern.payments.proto.EraseData;
import dev.lantern.payments.proto.FindOperationResponse;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.payments.proto.Rejection;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** When a stored card may pay or be attached. */
final class StoredCardUseTest extends StoredCardTestBase {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void refusesToAttachTheRedactedCardOfAPayment(boolean isPaymentRedacted) {
    String cardId = createPaymentWithCard();
    FindOperationResponse.Builder found = getLatestRecord().toBuilder();
    if (isPaymentRedacted) {
      ObjectDetails.Builder details =
          ObjectFields.parseDetails(found.getView().getOperation().getDetails()).toBuilder();
      details.getPaymentMethodBuilder().setIsRedacted(true);
      found.getViewBuilder().getOperationBuilder().setDetails(details.build().toByteString());
    } else {
      redactedCardReference = getLatestReference();
    }
    gateway.responsesByReference.put(getLatestReference(), found.build());

    assertThat(
            getErrorCode(
                sendPost(METHODS + "/" + cardId + "/attach", "customer=" + createCustomer())))
        .isEqualTo(UNEXPECTED_STATE);
    gateway.sendRequest("GET", METHODS + "/" + cardId, "");
    assertThat(awaitBody().at("/card/last4").asString()).isEqualTo("[redacted]");
  }

  @Test
  void redactsTheCardOfAPaymentWithoutThatPayment() {
    redactCard(createPaymentWithCard());

    assertThat(erasures)
        .map(EraseData::getTarget)
        .containsExactly(EraseData.Target.CARD_USE, EraseData.Target.CARD_NUMBER);
  }

  @Test
  void redactsACardWhoseShortIdIsRetired() {
    ObjectDetails details =
        ObjectDetails.newBuilder()
            .setPaymentMethod(PaymentMethodDetails.getDefaultInstance())
            .build();
    commitOperation(
        Operation.newBuilder()
            .setKind(OperationKind.PAYMENT_METHOD)
            .setEncryptedCard(
                new CardCipher(() -> SimulatedGateway.CARD_KEYS).encryptNumber(NUMBER))
            .setDetails(details.toByteString())
            .build());
    String cardId =
        PaymentMethodIds.formatId(
            PaymentMethodDetails.newBuilder().setStoredReference(getLatestReference()).build());
    gateway.setOptions(MerchantOptions.newBuilder().setRefusesShortCardIds(true));

    assertThat(getErrorCode(sendPayment(cardId))).isEqualTo("resource_missing");
    redactCard(cardId);
    assertThat(erasures).map(EraseData::getTarget).contains(EraseData.Target.OBJECT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aDeclinedVerificationBindsTheCardToItsCustomer(boolean isSetup) {
    String cardId = storeCard(CARD);
    String form = "customer=" + createCustomer();
    JsonNode decline =
        isSetup
            ? sendPost(SETUPS, form + "&confirm=true&payment_method=" + cardId)
            : sendPost(METHODS + "/" + cardId + "/attach", form);

    assertThat(decline.at("/error/type").asString()).isEqualTo("card_error");
    assertThat(getErrorCode(sendPayment(cardId))).isEqualTo(UNEXPECTED_STATE);
    assertThat(getErrorCode(sendPayment(cardId + "&customer=" + createCustomer())))
        .isEqualTo(UNEXPECTED_STATE);
  }

  @Test
  void answersATimeoutOfTheVaultWithARetryableError() {
    String cardId = storeCard(CARD_WITH_CVC);
    isVaultReachable = false;

    sendPayment(cardId);
    sendPost(SETUPS, "confirm=true&payment_method=" + cardId);
    sendPost(METHODS, CARD_WITH_CVC);
    isVaultReachable = true;
    sendPayment(cardId);

    assertThat(gateway.getStatuses()).containsExactly(200, 503, 503, 503, 200);
    assertThat(gateway.verifications).isEmpty();
    assertThat(gateway.submittedCard.getCvc()).isEqualTo("123");
  }

  @Test
  void answersACvcUnderAnUnknownKeyWithARetryableError() {
    String cardId = storeCard(CARD_WITH_CVC);
    cvcsByHash.replaceAll((_, _) -> ByteString.copyFrom(new byte[40]));

    sendPayment(cardId);

    assertThat(gateway.getStatuses()).containsExactly(200, 503);
  }

  @ParameterizedTest
  @EnumSource(names = {"DECLINED", "VOIDED"})
  void erasesTheCvcAndTheCardAfterAFailedFirstPayment(Outcome outcome) {
    String cardId = storeCard(CARD_WITH_CVC);
    paymentOutcome = outcome;
    sendPayment(cardId);
    reportPaymentResult();

    assertThatCardIsErased(cardId);
  }

  @Test
  void erasesTheCardOfAPendingPaymentOnceThatIsVoided() {
    String cardId = storeCard(CARD_WITH_CVC);
    paymentOutcome = Outcome.PENDING;
    sendPayment(cardId);
    reportPaymentResult();
    assertThat(erasures).isEmpty();

    FindOperationResponse.Builder found = getLatestRecord().toBuilder();
    found.getViewBuilder().getOperationBuilder().setOutcome(Outcome.VOIDED);
    gateway.responsesByReference.put(getLatestReference(), found.build());
    world.runFor(TimeUnit.SECONDS.toNanos(2));

    assertThatCardIsErased(cardId);
  }

  @Test
  void keepsACardWhoseCvcWasApprovedThroughALaterDecline() {
    String cardId = storeCard(CARD_WITH_CVC);
    for (Outcome outcome : List.of(Outcome.APPROVED, Outcome.DECLINED, Outcome.APPROVED)) {
      paymentOutcome = outcome;
      sendPayment(cardId);
      reportPaymentResult();
    }

    assertThat(gateway.getStatuses()).containsExactly(200, 200, 402, 200);
    assertThat(gateway.submittedCard.getCvc()).isEmpty();
    assertThat(erasures).isEmpty();
  }

  @Test
  void aSetupIntentKeepsItsCvcUntilTheConfirmationAndErasesADeclinedCard() {
    JsonNode setup = sendPost(SETUPS, CARD_DATA.substring(1));
    sendPost(SETUPS + "/" + setup.get("id").asString() + "/confirm", "");

    assertThat(gateway.verifications).map(AuthorizeCall::getCvc).containsExactly("123");
    assertThatCardIsErased(setup.get("payment_method").asString());
  }

  @Test
  void aCardThatABrowserSendsToASetupIntentIsAToken() {
    JsonNode setup = sendPost(SETUPS, "");
    gateway.apiKey = PublishableKeys.deriveKey(1, ApiKeys.hashKey(SimulatedGateway.API_KEY), false);
    sendPost(
        SETUPS + "/" + setup.get("id").asString() + "/confirm",
        "client_secret=" + setup.get("client_secret").asString() + CARD_DATA);

    assertThat(gateway.submissions)
        .filteredOn(request -> request.getKind() == OperationKind.PAYMENT_METHOD)
        .singleElement()
        .matches(Operation::getIsToken)
        .matches(
            holder -> RepairPlanner.isUnflaggedToken(holder.toBuilder().clearIsToken().build()));
  }

  @ParameterizedTest
  @EnumSource(names = {"DECLINED", "APPROVED", "PENDING"})
  void ignoresTheReplayedOutcomeOfAnotherCard(Outcome outcome) {
    paymentOutcome = Outcome.DECLINED;
    sendPayment(storeCard(CARD));
    Operation earlierAttempt = getLatestRecord().getView().getOperation();
    String cardId = storeCard(CARD_WITH_CVC);
    sendPayment(cardId);

    gateway.submittedCondition.handleResult(
        createResult(earlierAttempt.toBuilder().setOutcome(outcome).build()));
    world.runFor(TimeUnit.SECONDS.toNanos(2));

    assertThat(erasures).isEmpty();
    assertThat(cvcsByHash.values()).singleElement().matches(cvc -> cvc.size() > 1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anUnconfirmedSetupIntentBindsItsNewCardToItsCustomer(boolean isUpdate) {
    String form = "customer=" + createCustomer();
    JsonNode setup =
        isUpdate
            ? sendPost(
                SETUPS + "/" + sendPost(SETUPS, form).get("id").asString(), CARD_DATA.substring(1))
            : sendPost(SETUPS, form + CARD_DATA);
    String cardId = setup.get("payment_method").asString();

    assertThat(getErrorCode(sendPayment(cardId + "&customer=" + createCustomer())))
        .isEqualTo(UNEXPECTED_STATE);
  }

  @ParameterizedTest
  @EnumSource(names = {"APPROVED", "DECLINED"})
  void bindsTheCardToACustomerThatIsSetDuringTheVerification(AcquirerResult.Status status) {
    String cardId = storeCard(CARD);
    createCustomer();
    long customerReference = getLatestReference();
    String setupId = sendPost(SETUPS, "payment_method=" + cardId).get("id").asString();
    long setupReference = getLatestReference();
    gateway.verificationStatus = status;
    gateway.submissionHandler =
        request -> {
          gateway.submissionHandler = this::commitOperation;
          Operation.Builder update =
              Objects.requireNonNull(changesByObject.get(setupReference)).toBuilder();
          update.getCustomerChangeBuilder().setCustomerReference(customerReference);
          changesByObject.put(setupReference, update.build());
          return new SubmissionResult.Rejected(Rejection.STALE_CHANGE);
        };

    sendPost(SETUPS + "/" + setupId + "/confirm", "");

    assertThat(gateway.getStatuses())
        .endsWith(status == AcquirerResult.Status.APPROVED ? 200 : 402);
    assertThat(gateway.verifications).hasSize(1);
    assertThat(getErrorCode(sendPayment(cardId))).isEqualTo(UNEXPECTED_STATE);
  }

  @Test
  void keepsACardThatWasApprovedBeforeItsFirstAttemptIsVoided() {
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
        createResult(firstPayment.toBuilder().setOutcome(Outcome.VOIDED).build()));
    world.runFor(TimeUnit.SECONDS.toNanos(1));

    assertThat(erasures).isEmpty();
  }

  @Test
  void theCopyOfACardCarriesItsCvc() {
    sendPayment(storeCard("payment_method=" + storeCard(CARD_WITH_CVC)));

    assertThat(gateway.submittedCard.getCvc()).isEqualTo("123");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anApprovedPaymentSavesACardWithoutANumberUnlessThatIsRedacted(boolean isRedacted) {
    String cardId = storeCard(CARD_WITH_CVC);
    long cardReference = getLatestReference();
    List<SendCondition> conditions = new ArrayList<>();
    gateway.submissionHandler =
        request -> {
          if (request.getSavesCard()) {
            conditions.add(gateway.submittedCondition);
          }
          return commitOperation(request);
        };
    sendPayment(cardId + "&setup_future_usage=off_session&customer=" + createCustomer());
    Operation payment =
        gateway.responsesByReference.values().stream()
            .map(found -> found.getView().getOperation())
            .filter(Operation::getSavesCard)
            .findAny()
            .orElseThrow();
    conditions.getFirst().awaitDecision(_ -> {});
    world.runFor(TimeUnit.SECONDS.toNanos(1));
    FindOperationResponse.Builder card =
        Objects.requireNonNull(gateway.responsesByReference.get(cardReference)).toBuilder();
    Operation.Builder holder = card.getViewBuilder().getOperationBuilder().clearEncryptedCard();
    ObjectDetails.Builder details = ObjectFields.parseDetails(holder.getDetails()).toBuilder();
    details.getPaymentMethodBuilder().setIsRedacted(isRedacted);
    holder.setDetails(details.build().toByteString());
    gateway.responsesByReference.put(cardReference, card.build());

    conditions.getFirst().handleResult(createResult(payment));
    world.runFor(TimeUnit.SECONDS.toNanos(1));

    CustomerChange change = gateway.submissions.getLast().getCustomerChange();
    assertThat(change.getType())
        .isEqualTo(
            isRedacted ? CustomerChange.Type.SAVE_DISMISSED : CustomerChange.Type.CARD_ATTACHED);
    assertThat(change.getCardReference()).isEqualTo(isRedacted ? 0 : cardReference);
  }
}
