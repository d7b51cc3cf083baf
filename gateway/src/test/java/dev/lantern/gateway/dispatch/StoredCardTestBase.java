package dev.lantern.gateway.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.lantern.common.Json;
import dev.lantern.payments.client.SubmissionResult;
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
import tools.jackson.databind.JsonNode;

/**
 * A gateway with a model of one shard and its CVCs. By default the issuer declines a verification.
 */
abstract class StoredCardTestBase {
  static final String PAYMENTS = "/v1/payment_intents";
  static final String METHODS = "/v1/payment_methods";
  static final String SETUPS = "/v1/setup_intents";
  static final String JOBS = "/v1/privacy/redaction_jobs";
  static final String SALE = "amount=900&currency=usd&confirm=true";
  static final String NUMBER = "4242424242424242";
  static final String CARD = "card[exp_month]=12&card[exp_year]=2049&card[number]=" + NUMBER;
  static final String CARD_WITH_CVC = CARD + "&card[cvc]=123";
  static final String CARD_DATA =
      "&payment_method_data[type]=card&"
          + CARD_WITH_CVC.replace("card[", "payment_method_data[card][");
  static final String UNEXPECTED_STATE = "payment_method_unexpected_state";

  final SimulatedWorld world = new SimulatedWorld(1);
  final SimulatedGateway gateway = SimulatedGateway.startSingleGateway(world);
  final Map<Long, ByteString> cvcsByHash = new HashMap<>();
  final Map<Long, Operation> changesByObject = new HashMap<>();
  final List<EraseData> erasures = new ArrayList<>();
  Outcome paymentOutcome = Outcome.APPROVED;
  boolean isVaultReachable = true;
  long redactedCardReference;
  private int keyCount;
  private long sequence;

  StoredCardTestBase() {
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

  void assertThatCardIsErased(String cardId) {
    assertThat(erasures).map(EraseData::getTarget).containsExactly(EraseData.Target.CARD_NUMBER);
    assertThat(cvcsByHash.values()).allMatch(cvc -> cvc.size() <= 1);
    // The shard has not applied the erasure.
    assertThat(getErrorCode(sendPayment(cardId))).isEqualTo(UNEXPECTED_STATE);
  }

  void redactCard(String cardId) {
    String jobId = sendPost(JOBS, "objects[payment_methods][]=" + cardId).path("id").asString("");
    sendPost(JOBS + "/" + jobId + "/run", "");
  }

  String createPaymentWithCard() {
    return sendPost(PAYMENTS, SALE + CARD_DATA + "&setup_future_usage=off_session")
        .get("payment_method")
        .asString();
  }

  String createCustomer() {
    return sendPost("/v1/customers", "").get("id").asString();
  }

  String storeCard(String form) {
    return sendPost(METHODS, form).get("id").asString();
  }

  JsonNode sendPayment(String cardId) {
    return sendPost(PAYMENTS, SALE + "&payment_method=" + cardId);
  }

  void reportPaymentResult() {
    gateway.submittedCondition.handleResult(
        createResult(getLatestRecord().getView().getOperation()));
    world.runFor(TimeUnit.SECONDS.toNanos(1));
  }

  JsonNode sendPost(String path, String form) {
    gateway.idempotencyKey = "key" + keyCount++;
    gateway.sendPost(path, form);
    return awaitBody();
  }

  JsonNode awaitBody() {
    world.runFor(TimeUnit.SECONDS.toNanos(20));
    return Json.MAPPER.readTree(gateway.responses.getLast().getBody());
  }

  static String getErrorCode(JsonNode body) {
    return body.at("/error/code").asString("");
  }

  long getLatestReference() {
    return References.createReference(1, sequence);
  }

  FindOperationResponse getLatestRecord() {
    return Objects.requireNonNull(gateway.responsesByReference.get(getLatestReference()));
  }

  private <M extends Message> void registerHandler(M prototype, Function<M, Message> handler) {
    gateway.rpc.registerHandler(
        1, prototype, (request, responder) -> responder.accept(handler.apply(request)));
  }

  SubmissionResult commitOperation(Operation request) {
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

  static SubmissionResult createResult(Operation operation) {
    return operation.getOutcome() == Outcome.PENDING
        ? new SubmissionResult.Pending(Operations.createView(operation))
        : new SubmissionResult.Completed(Operations.createView(operation), false, 0);
  }
}
