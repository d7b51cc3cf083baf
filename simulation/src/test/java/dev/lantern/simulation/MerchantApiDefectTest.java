package dev.lantern.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import dev.lantern.common.Json;
import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.common.runtime.Location;
import dev.lantern.gateway.request.MerchantRequest;
import dev.lantern.gateway.request.MerchantResponse;
import dev.lantern.payments.merchants.ApiKeys;
import dev.lantern.payments.merchants.PublishableKeys;
import dev.lantern.simulation.acquirer.ModelAcquirer;
import dev.lantern.simulation.machine.EdgeMachine;
import dev.lantern.simulation.machine.Machine;
import dev.lantern.simulation.machine.SimulatedApi;
import dev.lantern.testkit.SimulatedWorld;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;
import tools.jackson.databind.JsonNode;

/** The open bugs of the merchant API that need real shards. */
class MerchantApiDefectTest {
  private static final int SIMULATED_MERCHANT = 9;
  private static final String PAYMENTS = "/v1/payment_intents";
  private static final String METHODS = "/v1/payment_methods";
  private static final String CUSTOMERS = "/v1/customers";
  private static final String AMOUNT = "amount=900&currency=usd";
  private static final String CARD =
      "card[exp_month]=12&card[exp_year]=2049&card[number]=4242424242424242";
  private static final String CARD_DATA =
      "payment_method_data[type]=card&" + CARD.replace("card[", "payment_method_data[card][");

  private final SimulatedCluster cluster = createCluster();
  private final SimulatedWorld world = cluster.getWorld();
  private final ClusterWaiter waiter = new ClusterWaiter(cluster);
  private final ModelAcquirer acquirer = cluster.getAcquirerLinks().getAcquirers().getFirst();
  private String apiKey = SimulatedApi.API_KEY;
  private int keyCount;

  @BeforeEach
  void startCluster() {
    waiter.restoreRedundancy();
    acquirer.approveAuthorizations();
    runForSeconds(3);
  }

  @Test
  @ExpectedToFail(
      value = "F160: a retryable refusal of the key's claim ends the intent as NOT_SENT",
      withExceptions = MultipleFailuresError.class)
  void approvesACorrectedConfirmationThatArrivesDuringATakeover() {
    List<String> paths =
        IntStream.range(0, 12)
            .mapToObj(_ -> PAYMENTS + "/" + createObject(PAYMENTS, AMOUNT) + "/confirm")
            .toList();
    for (String path : paths) {
      assertThat(
              sendRequest("POST", path, path, CARD_DATA.replace("number]=42", "number]=43"))
                  .toString())
          .contains("incorrect_number");
    }
    cluster.getMachines().stream()
        .filter(machine -> machine.getNode().location() == Location.A)
        .forEach(Machine::kill);

    paths.forEach(path -> startRequest("POST", path, path, createCardData(paths.indexOf(path))));
    runForSeconds(30);

    assertThat(cluster.getView().getActiveSite()).isEqualTo("b");
    List<String> results =
        paths.stream()
            .map(path -> sendRequest("POST", path, path, createCardData(paths.indexOf(path))))
            .map(body -> body.path("status").asString(body.at("/error/code").asString("")))
            .toList();
    assertAll(() -> assertThat(results).containsOnly("succeeded"));
  }

  @Test
  @ExpectedToFail(
      value = "F161: attach commits nothing under its key if the card is attached",
      withExceptions = MultipleFailuresError.class)
  void replaysTheAttachmentOfACardThatWasAlreadyAttached() {
    String customerId = createObject(CUSTOMERS, "");
    String path = METHODS + "/" + attachCard(customerId);
    JsonNode first = sendRequest("POST", path + "/attach", "attach", "customer=" + customerId);
    assertThat(first.has("id")).isTrue();
    createObject(path + "/detach", "");

    JsonNode replay = sendRequest("POST", path + "/attach", "attach", "customer=" + customerId);

    assertAll(() -> assertThat(replay.toString()).isEqualTo(first.toString()));
  }

  @Test
  @ExpectedToFail(
      value = "F161: the replay of a request that has become invalid keeps settled_at_ms",
      withExceptions = MultipleFailuresError.class)
  void replaysTheSameAvailabilityAfterSettlementAndDetachment() {
    String customerId = createObject(CUSTOMERS, "");
    String cardId = attachCard(customerId);
    String form =
        AMOUNT
            + "&confirm=true&expand[]=latest_charge.balance_transaction&customer="
            + customerId
            + "&payment_method="
            + cardId;
    String pointer = "/latest_charge/balance_transaction/available_on";
    long firstTime = sendRequest("POST", PAYMENTS, "sale", form).at(pointer).asLong();
    BatchCloser closer = new BatchCloser(cluster);
    closer.startClose();
    waiter.requireCondition("the batch settles", closer::isFinished);
    createObject(METHODS + "/" + cardId + "/detach", "");

    long replayedTime = sendRequest("POST", PAYMENTS, "sale", form).at(pointer).asLong();

    assertAll(() -> assertThat(replayedTime).isEqualTo(firstTime));
  }

  @Test
  @ExpectedToFail(
      value = "F162: a cursor that is detached restarts the list",
      withExceptions = MultipleFailuresError.class)
  void continuesACardListAfterItsCursorIsDetached() {
    String customerId = createObject(CUSTOMERS, "");
    List<String> cardIds = Stream.generate(() -> attachCard(customerId)).limit(3).toList();
    String target = METHODS + "?customer=" + customerId + "&starting_after=" + cardIds.get(1);
    assertThat(listIds(target)).containsExactly(cardIds.getFirst());
    createObject(METHODS + "/" + cardIds.get(1) + "/detach", "");

    List<String> ids = listIds(target);

    assertAll(() -> assertThat(ids).containsExactly(cardIds.getFirst()));
  }

  @Test
  @ExpectedToFail(
      value = "F162: the customer event types share one listing, which the gateway scans",
      withExceptions = MultipleFailuresError.class)
  void findsAnEventOfOneTypeWithoutScanningTheLaterOnes() {
    sendRequest("DELETE", CUSTOMERS + "/" + createObject(CUSTOMERS, ""), "deletion", "");
    long baselineNanos = measureDeletionList();
    for (int count = 0; count < 1_000; count++) {
      startRequest("POST", CUSTOMERS, "key" + keyCount++, "");
      world.runFor(Duration.ofMillis(5).toNanos());
    }
    runForSeconds(5);

    long durationNanos = measureDeletionList();

    assertAll(() -> assertThat(durationNanos).isLessThan(3 * baselineNanos));
  }

  @Test
  @ExpectedToFail(
      value = "F163: the gateway watches a pending save for only 30 s",
      withExceptions = MultipleFailuresError.class)
  void createsTheAttachmentEventOfAPaymentThatWasLongPending() {
    String customerId = createObject(CUSTOMERS, "");
    acquirer.setMode(ModelAcquirer.Mode.DROP_RESPONSES);
    startRequest(
        "POST",
        PAYMENTS,
        "sale",
        AMOUNT
            + "&confirm=true&setup_future_usage=off_session&customer="
            + customerId
            + "&"
            + CARD_DATA);
    runForSeconds(100);
    acquirer.setMode(ModelAcquirer.Mode.NORMAL);
    runForSeconds(120);
    assertThat(listIds("/v1/events?type=payment_intent.succeeded")).hasSize(1);

    List<String> eventIds = listIds("/v1/events?type=payment_method.attached");

    assertAll(() -> assertThat(eventIds).hasSize(1));
  }

  @Test
  @ExpectedToFail(
      value = "nested-update: an update replaces the whole address",
      withExceptions = MultipleFailuresError.class)
  void keepsTheOtherFieldsOfAnAddressThatIsUpdated() {
    String path = CUSTOMERS + "/" + createObject(CUSTOMERS, "address[city]=Oslo&address[line2]=4");
    assertThat(sendRequest("GET", path, null, "").at("/address/city").asString()).isEqualTo("Oslo");

    JsonNode customer = sendRequest("POST", path, "update", "address[line2]=");

    assertThat(customer.has("id")).isTrue();
    assertAll(() -> assertThat(customer.at("/address/city").asString("")).isEqualTo("Oslo"));
  }

  @Test
  @ExpectedToFail(
      value = "F157: an error's message is not redacted for a publishable key",
      withExceptions = MultipleFailuresError.class)
  void revealsNoCustomerIdToABrowser() {
    String customerId = createObject(CUSTOMERS, "");
    JsonNode checkout =
        sendRequest("POST", PAYMENTS, "checkout", AMOUNT + "&customer=" + customerId);
    sendRequest("DELETE", CUSTOMERS + "/" + customerId, "deletion", "");
    apiKey = PublishableKeys.deriveKey(SIMULATED_MERCHANT, ApiKeys.hashKey(apiKey), true);

    JsonNode error =
        sendRequest(
            "POST",
            PAYMENTS + "/" + checkout.get("id").asString() + "/confirm",
            "confirmation",
            CARD_DATA + "&client_secret=" + checkout.get("client_secret").asString());

    assertThat(error.at("/error/code").asString("")).isEqualTo("resource_missing");
    assertAll(() -> assertThat(error.toString()).doesNotContain(customerId));
  }

  /** Returns the simulated nanoseconds that a list of the only deletion's event takes. */
  private long measureDeletionList() {
    long startNanos = world.getNowNanos();
    assertThat(listIds("/v1/events?type=customer.deleted")).hasSize(1);
    return world.getNowNanos() - startNanos;
  }

  /** The cluster has several payment shards, so that a key's claim can be in another one. */
  private static SimulatedCluster createCluster() {
    for (long seed = 1; ; seed++) {
      SimulatedWorld world = new SimulatedWorld(seed);
      LocalTime cutoffTime =
          LocalTime.ofInstant(Instant.ofEpochMilli(world.getWallClockMillis()), ZoneOffset.UTC)
              .plusHours(12);
      AcquirerProfile profile =
          AcquirerContract.B.createProfile(cutoffTime, AcquirerContract.B.recovery);
      SimulatedCluster cluster =
          new SimulatedCluster(world, _ -> {}, List.of(profile), SimulatedCluster.Purpose.EDGE);
      if (cluster.getTopology().getPaymentShardCount() > 1) {
        return cluster;
      }
    }
  }

  /** The checker identifies a payment by its card number. */
  private static String createCardData(int index) {
    return CARD_DATA.replace("4242424242424242", EdgeMerchants.createCardNumber(index));
  }

  private String attachCard(String customerId) {
    String cardId = createObject(METHODS, "type=card&" + CARD);
    return createObject(METHODS + "/" + cardId + "/attach", "customer=" + customerId);
  }

  private String createObject(String path, String form) {
    JsonNode body = sendRequest("POST", path, "key" + keyCount++, form);
    assertThat(body.has("id")).as("response=%s", body).isTrue();
    return body.get("id").asString();
  }

  private List<String> listIds(String target) {
    return sendRequest("GET", target, null, "")
        .required("data")
        .valueStream()
        .map(item -> item.get("id").asString())
        .toList();
  }

  private JsonNode sendRequest(String method, String target, @Nullable String key, String form) {
    List<MerchantResponse> responses = startRequest(method, target, key, form);
    assertThat(world.runUntil(() -> !responses.isEmpty(), Duration.ofMinutes(1).toNanos()))
        .isTrue();
    return Json.MAPPER.readTree(responses.getFirst().getBody());
  }

  /** Returns a list that receives the response. */
  private List<MerchantResponse> startRequest(
      String method, String target, @Nullable String key, String form) {
    List<MerchantResponse> responses = new ArrayList<>();
    var head = new MerchantRequest.Head(method, target, "Bearer " + apiKey, key, null, null);
    var unused =
        cluster
            .getMachines(EdgeMachine.class)
            .getFirst()
            .sendRequest(
                new MerchantRequest(head, form.getBytes(UTF_8), new Object(), () -> false),
                responses::add);
    return responses;
  }

  private void runForSeconds(int seconds) {
    world.runFor(Duration.ofSeconds(seconds).toNanos());
  }
}
