package dev.lantern.gateway.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.lantern.common.Json;
import dev.lantern.gateway.card.CardCipher;
import dev.lantern.gateway.objects.ObjectFields;
import dev.lantern.gateway.objects.PaymentMethodIds;
import dev.lantern.gateway.proto.ObjectDetails;
import dev.lantern.gateway.proto.PaymentMethodDetails;
import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.acquirer.proto.AuthorizeCall;
import dev.lantern.payments.client.SubmissionResult;
import dev.lantern.payments.erasure.RepairPlanner;
import dev.lantern.payments.merchants.ApiKeys;
import dev.lantern.payments.merchants.PublishableKeys;
import dev.lantern.payments.merchants.proto.MerchantOptions;
import dev.lantern.payments.operation.CustomerChanges;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.proto.CustomerChange;
import dev.lantern.payments.proto.CustomerRecords;
import dev.lantern.payments.proto.EraseData;
import dev.lantern.payments.proto.EraseDataResponse;
import dev.lantern.payments.proto.FindCvc;
import dev.lantern.payments.proto.FindOperationResponse;
import dev.lantern.payments.proto.KeepCvc;
import dev.lantern.payments.proto.KeptCvc;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.payments.proto.ReadCustomer;
import dev.lantern.payments.proto.Rejection;
import dev.lantern.payments.proto.WatchOperation;
import dev.lantern.payments.proto.WatchOperationResponse;
import dev.lantern.testkit.SimulatedWorld;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** When a stored card may pay or be attached. By default the issuer declines a verification. */
final class StoredCardUseTest {
  private static final String PAYMENTS = "/v1/payment_intents";
  private static final String METHODS = "/v1/payment_methods";
  private static final String SETUPS = "/v1/setup_intents";
  private static final String JOBS = "/v1/privacy/redaction_jobs";
  private static final String SALE = "amount=900&currency=usd&confirm=true";
  private static final String NUMBER = "4242424242424242";
  private static final String CARD =
      "card[exp_month]=12&card[exp_year]=2049&card[number]=" + NUMBER;
  private static final String CARD_WITH_CVC = CARD + "&card[cvc]=123";
  private static final String CARD_DATA =
      "&payment_method_data[type]=card&"
          + CARD_WITH_CVC.replace("card[", "payment_method_data[card][");
  private static final String UNEXPECTED_STATE = "payment_method_unexpected_state";

  private final SimulatedWorld world = new SimulatedWorld(1);
  private final SimulatedGateway gateway = SimulatedGateway.startSingleGateway(world);
  private final Map<Long, ByteString> cvcsByHash = new HashMap<>();
  private final Map<Long, Operation> changesByObject = new HashMap<>();
  private final List<EraseData> erasures = new ArrayList<>();
  private Outcome paymentOutcome = Outcome.APPROVED;
  private boolean isVaultReachable = true;
  private long redactedCardReference;
  private int keyCount;
  private long sequence;

  StoredCardUseTest() {
    gateway.submissionHandler = this::commitOperation;
    gateway.rpc.registerHandler(
        1,
        KeepCvc.getDefaultInstance(),
        (request, responder) -> {
          if (isVaultReachable) {
            cvcsByHash.put(request.getCardHash(), request.getEncryptedCvc());
            responder.accept(KeptCvc.getDefaultInstance());
          }
        });
    gateway.rpc.registerHandler(
        1,
        FindCvc.getDefaultInstance(),
        (query, responder) -> {
          if (isVaultReachable) {
            ByteString cvc = cvcsByHash.getOrDefault(query.getCardHash(), ByteString.EMPTY);
            responder.accept(KeptCvc.newBuilder().setEncryptedCvc(cvc).build());
          }
        });
    registerHandler(
        EraseData.getDefaultInstance(),
        request -> {
          erasures.add(request);
          return EraseDataResponse.getDefaultInstance();
        });
    registerHandler(
        WatchOperation.getDefaultInstance(), _ -> WatchOperationResponse.getDefaultInstance());
    registerHandler(
        ReadCustomer.getDefaultInstance(),
        query ->
            CustomerRecords.newBuilder()
                .setIsCardRedacted(query.getReference() == redactedCardReference)
                .setObject(
                    changesByObject.getOrDefault(
                        query.getReference(), Operation.getDefaultInstance()))
                .build());
  }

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

  private void assertThatCardIsErased(String cardId) {
    assertThat(erasures).map(EraseData::getTarget).containsExactly(EraseData.Target.CARD_NUMBER);
    assertThat(cvcsByHash.values()).allMatch(cvc -> cvc.size() <= 1);
    // The shard has not applied the erasure.
    assertThat(getErrorCode(sendPayment(cardId))).isEqualTo(UNEXPECTED_STATE);
  }

  private void redactCard(String cardId) {
    String jobId = sendPost(JOBS, "objects[payment_methods][]=" + cardId).path("id").asString("");
    sendPost(JOBS + "/" + jobId + "/run", "");
  }

  private String createPaymentWithCard() {
    return sendPost(PAYMENTS, SALE + CARD_DATA + "&setup_future_usage=off_session")
        .get("payment_method")
        .asString();
  }

  private String createCustomer() {
    return sendPost("/v1/customers", "").get("id").asString();
  }

  private String storeCard(String form) {
    return sendPost(METHODS, form).get("id").asString();
  }

  private JsonNode sendPayment(String cardId) {
    return sendPost(PAYMENTS, SALE + "&payment_method=" + cardId);
  }

  private void reportPaymentResult() {
    gateway.submittedCondition.handleResult(
        createResult(getLatestRecord().getView().getOperation()));
    world.runFor(TimeUnit.SECONDS.toNanos(1));
  }

  private JsonNode sendPost(String path, String form) {
    gateway.idempotencyKey = "key" + keyCount++;
    gateway.sendPost(path, form);
    return awaitBody();
  }

  private JsonNode awaitBody() {
    world.runFor(TimeUnit.SECONDS.toNanos(20));
    return Json.MAPPER.readTree(gateway.responses.getLast().getBody());
  }

  private static String getErrorCode(JsonNode body) {
    return body.at("/error/code").asString("");
  }

  private long getLatestReference() {
    return References.createReference(1, sequence);
  }

  private FindOperationResponse getLatestRecord() {
    return Objects.requireNonNull(gateway.responsesByReference.get(getLatestReference()));
  }

  private <M extends Message> void registerHandler(M prototype, Function<M, Message> handler) {
    gateway.rpc.registerHandler(
        1, prototype, (request, responder) -> responder.accept(handler.apply(request)));
  }

  private SubmissionResult commitOperation(Operation request) {
    sequence++;
    Operation operation =
        request.toBuilder()
            .setReference(getLatestReference())
            .setCreatedAtMs(gateway.process.getWallClockMillis())
            .setOutcome(Operations.isPayment(request.getKind()) ? paymentOutcome : Outcome.APPROVED)
            .build();
    gateway.responsesByReference.put(
        operation.getReference(),
        FindOperationResponse.newBuilder().setView(Operations.createView(operation)).build());
    if (CustomerChanges.hasType(operation, CustomerChange.Type.CARD_BOUND)) {
      gateway.responsesByReference.computeIfPresent(
          operation.getPaymentReference(),
          (_, card) ->
              card.toBuilder()
                  .setCardOwnerReference(operation.getCustomerChange().getCustomerReference())
                  .build());
    } else if (operation.getKind() == OperationKind.CUSTOMER_CHANGE) {
      changesByObject.put(CustomerChanges.getObjectReference(operation), operation);
    }
    return createResult(operation);
  }

  private static SubmissionResult createResult(Operation operation) {
    return operation.getOutcome() == Outcome.PENDING
        ? new SubmissionResult.Pending(Operations.createView(operation))
        : new SubmissionResult.Completed(Operations.createView(operation), false, 0);
  }
}
