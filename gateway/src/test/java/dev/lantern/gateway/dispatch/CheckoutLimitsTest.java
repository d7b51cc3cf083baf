package dev.lantern.gateway.dispatch;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.common.Json;
import dev.lantern.gateway.proto.ObjectDetails;
import dev.lantern.payments.client.SubmissionResult;
import dev.lantern.payments.merchants.ApiKeys;
import dev.lantern.payments.merchants.PublishableKeys;
import dev.lantern.payments.operation.CustomerChanges;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.operation.Revisions;
import dev.lantern.payments.proto.CustomerRecords;
import dev.lantern.payments.proto.FindOperationResponse;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.payments.proto.ReadCustomer;
import dev.lantern.payments.proto.Rejection;
import dev.lantern.testkit.SimulatedWorld;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import tools.jackson.databind.JsonNode;

/** What a browser or a reused key may do to a checkout. The issuer declines every card. */
final class CheckoutLimitsTest {
  private static final String PAYMENTS = "/v1/payment_intents";
  private static final String CHECKOUT = "amount=2000&currency=usd";
  private static final String CARD =
      "card[number]=4242424242424242&card[exp_month]=12&card[exp_year]=2049";
  private static final String PUBLISHABLE_KEY =
      PublishableKeys.deriveKey(1, ApiKeys.hashKey(SimulatedGateway.API_KEY), false);

  private final SimulatedWorld world = new SimulatedWorld(1);
  private final SimulatedGateway gateway = SimulatedGateway.startSingleGateway(world);
  private Operation latestChange = Operation.getDefaultInstance();
  private int keyCount;
  private long sequence;

  CheckoutLimitsTest() {
    gateway.submissionHandler = this::commitOperation;
    gateway.rpc.registerHandler(
        1,
        ReadCustomer.getDefaultInstance(),
        (_, responder) ->
            responder.accept(CustomerRecords.newBuilder().setObject(latestChange).build()));
  }

  @ParameterizedTest
  @CsvSource({"shipping[name]=Other&shipping[address][country]=AU", "shipping="})
  void aBrowserCannotChangeTheShippingAddressThatTheMerchantHasSet(String change) {
    String shipping = "&shipping[name]=Ada&shipping[address][country]=US";
    JsonNode checkout = sendPost(PAYMENTS, CHECKOUT + shipping);

    assertThat(confirmInBrowser(checkout, shipping).at("/error/type").asString())
        .isEqualTo("card_error");
    assertThat(confirmInBrowser(checkout, "&" + change).at("/error/param").asString(""))
        .isEqualTo("shipping");
  }

  @Test
  void aBrowserCorrectsItsOwnShippingAddressUntilTheMerchantSetsIt() {
    JsonNode checkout = sendPost(PAYMENTS, CHECKOUT);
    for (String name : List.of("Ada", "Bea")) {
      JsonNode decline = confirmInBrowser(checkout, "&shipping[name]=" + name);
      assertThat(decline.at("/error/payment_intent/shipping/name").asString()).isEqualTo(name);
    }

    gateway.apiKey = SimulatedGateway.API_KEY;
    sendPost(PAYMENTS + "/" + checkout.get("id").asString(), "shipping[name]=Bea");

    assertThat(confirmInBrowser(checkout, "&shipping[name]=Cy").at("/error/param").asString(""))
        .isEqualTo("shipping");
  }

  @Test
  void concurrentConfirmationsOfASetupIntentByBrowsersVerifyAtMostTenCards() {
    JsonNode setup = sendPost("/v1/setup_intents", "");
    gateway.apiKey = PUBLISHABLE_KEY;

    confirmSetupConcurrently(setup, 40, "&client_secret=" + setup.get("client_secret").asString());

    assertThat(gateway.verifications).hasSize(10);
    assertThat(Collections.frequency(gateway.getStatuses(), 402)).isEqualTo(10);
  }

  @Test
  void aConfirmationThatLosesToAnotherDoesNotVerifyItsCardAgain() {
    confirmSetupConcurrently(sendPost("/v1/setup_intents", ""), 5, "");

    assertThat(gateway.getStatuses()).containsExactly(200, 402, 402, 402, 402, 402);
    assertThat(gateway.verifications).hasSize(5);
  }

  @Test
  void aPublishableKeyStoresABoundedAmountOfData() {
    String metadata =
        IntStream.range(0, 50)
            .mapToObj(index -> "&metadata[k" + index + "]=" + "x".repeat(500))
            .collect(Collectors.joining());
    gateway.apiKey = PUBLISHABLE_KEY;
    for (int index = 0; index < 1_000; index++) {
      gateway.idempotencyKey = "key" + index;
      gateway.sendPost("/v1/payment_methods", CARD + metadata);
      world.runFor(TimeUnit.MILLISECONDS.toNanos(2));
    }

    assertThat(gateway.submissions.stream().mapToInt(Operation::getSerializedSize).sum())
        .isBetween(8 << 20, 11 << 20);
    assertThat(gateway.getStatuses()).containsOnly(200, 429);
    world.runFor(TimeUnit.SECONDS.toNanos(1));
    assertThat(sendPost("/v1/payment_methods", CARD).has("id")).isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "/v1/payment_intents, amount=2000&currency=usd, description=, POST, metadata[a]=",
    "/v1/customers, '', name=a, POST, name=a&email=",
    "/v1/customers, '', '', DELETE, ''"
  })
  void aKeyIsNotReplayedForAnotherRemoval(
      String collection, String creationForm, String firstForm, String method, String form) {
    String path = collection + "/" + sendPost(collection, creationForm).get("id").asString();
    sendPost(path, firstForm);

    gateway.sendRequest(method, path, form);

    assertThat(awaitBody().at("/error/type").asString("")).isEqualTo("idempotency_error");
  }

  @Test
  void aDeclineWhoseAmountWasNotConvertedNeedsANewAmount() {
    Operation decline =
        Operation.newBuilder()
            .setKind(OperationKind.SALE)
            .setCurrency("mga")
            .setAmount(300_050)
            .setDetails(ObjectDetails.newBuilder().setDescription("0.1.0").build().toByteString())
            .build();
    commitOperation(decline);
    String path = PAYMENTS + "/" + References.formatId("pi_", References.createReference(1, 1));

    JsonNode refusal = sendPost(path + "/confirm", "payment_method=pm_card_visa");

    assertThat(refusal.at("/error/param").asString("")).isEqualTo("amount");
    assertThat(sendPost(path, "amount=3000").get("amount").asInt()).isEqualTo(3_000);
  }

  private void confirmSetupConcurrently(JsonNode setup, int requestCount, String parameters) {
    for (int index = 0; index < requestCount; index++) {
      gateway.idempotencyKey = "confirmation" + index;
      gateway.sendPost(
          "/v1/setup_intents/" + setup.get("id").asString() + "/confirm",
          "payment_method=pm_card_visa" + parameters);
    }
    world.runFor(TimeUnit.SECONDS.toNanos(10));
  }

  private JsonNode confirmInBrowser(JsonNode checkout, String parameters) {
    gateway.apiKey = PUBLISHABLE_KEY;
    return sendPost(
        PAYMENTS + "/" + checkout.get("id").asString() + "/confirm",
        "payment_method=pm_card_visa&client_secret="
            + checkout.get("client_secret").asString()
            + parameters);
  }

  private JsonNode sendPost(String path, String form) {
    gateway.idempotencyKey = "request" + keyCount++;
    gateway.sendPost(path, form);
    return awaitBody();
  }

  private JsonNode awaitBody() {
    world.runFor(TimeUnit.SECONDS.toNanos(1));
    return Json.MAPPER.readTree(new String(gateway.responses.getLast().getBody(), UTF_8));
  }

  /** Models a shard that has one customer or SetupIntent. */
  private SubmissionResult commitOperation(Operation request) {
    if (gateway.responsesByKey.get(request.getIdempotencyKey())
        instanceof FindOperationResponse holder) {
      return holder.getView().getOperation().getFingerprint().equals(request.getFingerprint())
          ? new SubmissionResult.Completed(holder.getView(), true, 0)
          : new SubmissionResult.Rejected(Rejection.KEY_REUSED);
    }
    if (CustomerChanges.hasTarget(request)
        && request.getCustomerChange().getPreviousReference() != latestChange.getReference()) {
      return new SubmissionResult.Rejected(Rejection.STALE_CHANGE);
    }
    Operation operation =
        request.toBuilder()
            .setReference(References.createReference(1, ++sequence))
            .setOutcome(
                Operations.isPayment(request.getKind()) ? Outcome.DECLINED : Outcome.APPROVED)
            .build();
    if (operation.getKind() == OperationKind.CUSTOMER_CHANGE) {
      latestChange = operation;
    }
    FindOperationResponse response =
        FindOperationResponse.newBuilder().setView(Operations.createView(operation)).build();
    gateway.responsesByKey.put(operation.getIdempotencyKey(), response);
    gateway.responsesByReference.put(Revisions.getRootReference(operation), response);
    return new SubmissionResult.Completed(response.getView(), false, 0);
  }
}
