package dev.lantern.gateway.dispatch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import dev.lantern.common.Json;
import dev.lantern.gateway.card.CardCipher;
import dev.lantern.gateway.proto.ObjectDetails;
import dev.lantern.payments.client.SubmissionResult;
import dev.lantern.payments.merchants.ApiKeys;
import dev.lantern.payments.merchants.PublishableKeys;
import dev.lantern.payments.merchants.RestrictedKeys;
import dev.lantern.payments.merchants.RestrictedKeys.Resource;
import dev.lantern.payments.merchants.proto.MerchantChanges;
import dev.lantern.payments.merchants.proto.MerchantRecord;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.proto.CustomerRecords;
import dev.lantern.payments.proto.FindCvc;
import dev.lantern.payments.proto.FindOperationResponse;
import dev.lantern.payments.proto.KeptCvc;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.OperationView;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.payments.proto.ReadCustomer;
import dev.lantern.testkit.SimulatedWorld;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;
import tools.jackson.databind.JsonNode;

/** The open bugs in what a key or an id permits. Every operation is approved. */
final class PermissionDefectTest {
  private static final String PAYMENTS = "/v1/payment_intents";
  private static final String METHODS = "/v1/payment_methods";
  private static final String SALE = "amount=900&currency=usd&confirm=true&payment_method=";
  private static final String CARD =
      "card[number]=4242424242424242&card[exp_month]=12&card[exp_year]=2049";
  private static final String PUBLISHABLE_KEY =
      PublishableKeys.deriveKey(1, ApiKeys.hashKey(SimulatedGateway.API_KEY), false);

  private final SimulatedWorld world = new SimulatedWorld(1);
  private final SimulatedGateway gateway = SimulatedGateway.startSingleGateway(world);
  private Operation latestOperation = Operation.getDefaultInstance();
  private Operation latestChange = Operation.getDefaultInstance();
  private int keyCount;
  private long sequence;

  PermissionDefectTest() {
    gateway.submissionHandler = this::commitOperation;
    gateway.rpc.registerHandler(
        1,
        ReadCustomer.getDefaultInstance(),
        (_, responder) ->
            responder.accept(CustomerRecords.newBuilder().setObject(latestChange).build()));
    gateway.rpc.registerHandler(
        1,
        FindCvc.getDefaultInstance(),
        (_, responder) -> responder.accept(KeptCvc.getDefaultInstance()));
  }

  @Test
  @ExpectedToFail(
      value = "F157: the path needs only the permission for refunds",
      withExceptions = MultipleFailuresError.class)
  void revealsNoChargeToAKeyThatMayOnlyWriteRefunds() {
    String path =
        "/v1/charges/"
            + sendRequest("POST", PAYMENTS, SALE + "pm_card_visa").get("latest_charge").asString();
    gateway.apiKey =
        RestrictedKeys.restrictKey(
            "sk_test_" + "a".repeat(32), List.of(), List.of(Resource.REFUNDS));
    MerchantRecord.Builder merchant =
        gateway.settings.merchants().findByNumber(1).details().toBuilder();
    merchant.addApiKeysBuilder().setHash(ApiKeys.hashKey(gateway.apiKey));
    gateway
        .settings
        .merchants()
        .applyChanges(MerchantChanges.newBuilder().addMerchants(merchant).build());
    sendRequest("GET", path, "");
    assertThat(gateway.getStatuses()).containsExactly(200, 403);

    JsonNode response = sendRequest("POST", path + "/refund", "amount=1");

    assertAll(() -> assertThat(response.path("object").asString("")).isNotEqualTo("charge"));
  }

  @Test
  @ExpectedToFail(
      value = "F166: a merchant accepts short card ids unless it opts out",
      withExceptions = MultipleFailuresError.class)
  void refusesAGuessableCardIdByDefault() {
    ObjectDetails.Builder details = ObjectDetails.newBuilder();
    details.getPaymentMethodBuilder().setExpiryMonth(12).setExpiryYear(2049);
    commitOperation(
        Operation.newBuilder()
            .setKind(OperationKind.PAYMENT_METHOD)
            .setEncryptedCard(
                new CardCipher(() -> SimulatedGateway.CARD_KEYS).encryptNumber("4242424242424242"))
            .setDetails(details.build().toByteString())
            .build());

    sendRequest(
        "POST", PAYMENTS, SALE + References.formatId("pm_", latestOperation.getReference()));

    assertAll(() -> assertThat(gateway.getStatuses()).doesNotContain(200));
  }

  @Test
  @ExpectedToFail(
      value = "F168: all browsers of a merchant share one limit",
      withExceptions = MultipleFailuresError.class)
  void storesTheCardOfAShopperAfterAnotherVisitorHasStoredMany() {
    gateway.apiKey = PUBLISHABLE_KEY;
    for (int count = 0; count < 10_000 && !gateway.getStatuses().contains(429); count++) {
      gateway.idempotencyKey = "visitor" + count;
      gateway.sendPost(METHODS, CARD);
      world.runFor(TimeUnit.MICROSECONDS.toNanos(10));
    }
    assertThat(gateway.getStatuses()).contains(200, 429);
    gateway.responses.clear();

    gateway.idempotencyKey = "shopper";
    gateway.sendPost(METHODS, CARD.replace("4242424242424242", "5555555555554444"));
    world.runFor(TimeUnit.SECONDS.toNanos(1));

    assertAll(() -> assertThat(gateway.getStatuses()).containsOnly(200));
  }

  @Test
  @ExpectedToFail(
      value = "F168: concurrent requests under one key each verify the card",
      withExceptions = MultipleFailuresError.class)
  void verifiesAtMostTenCardsForConcurrentRequestsUnderOneKey() {
    JsonNode setup = sendRequest("POST", "/v1/setup_intents", "");
    gateway.apiKey = PUBLISHABLE_KEY;
    gateway.idempotencyKey = "confirmation";

    for (int count = 0; count < 20; count++) {
      gateway.sendPost(
          "/v1/setup_intents/" + setup.get("id").asString() + "/confirm",
          "payment_method=pm_card_visa&client_secret=" + setup.get("client_secret").asString());
    }
    world.runFor(TimeUnit.SECONDS.toNanos(10));

    assertThat(gateway.verifications).isNotEmpty();
    assertAll(() -> assertThat(gateway.verifications.size()).isLessThanOrEqualTo(10));
  }

  private JsonNode sendRequest(String method, String path, String form) {
    gateway.idempotencyKey = "key" + keyCount++;
    gateway.sendRequest(method, path, form);
    world.runFor(TimeUnit.SECONDS.toNanos(20));
    return Json.MAPPER.readTree(gateway.responses.getLast().getBody());
  }

  /** Models a shard that has one customer or SetupIntent. */
  private SubmissionResult commitOperation(Operation request) {
    if (!request.getIdempotencyKey().isEmpty()
        && gateway.responsesByKey.get(request.getIdempotencyKey())
            instanceof FindOperationResponse holder) {
      return new SubmissionResult.Completed(holder.getView(), true, 0);
    }
    Operation operation =
        request.toBuilder()
            .setReference(References.createReference(1, ++sequence))
            .setCreatedAtMs(world.getWallClockMillis())
            .setOutcome(Outcome.APPROVED)
            .build();
    OperationView.Builder view = Operations.createView(operation).toBuilder();
    if (operation.getKind() == OperationKind.REFUND) {
      view.setPayment(latestOperation);
    } else if (operation.getKind() == OperationKind.CUSTOMER_CHANGE) {
      latestChange = operation;
    }
    latestOperation = operation;
    FindOperationResponse found = FindOperationResponse.newBuilder().setView(view).build();
    gateway.responsesByKey.put(operation.getIdempotencyKey(), found);
    gateway.responsesByReference.put(operation.getReference(), found);
    return new SubmissionResult.Completed(found.getView(), false, 0);
  }
}
