package dev.lantern.simulation;

import dev.lantern.gateway.objects.ObjectType;
import dev.lantern.simulation.RetryingClient.Response;
import dev.lantern.simulation.check.CiphertextChecker;
import dev.lantern.simulation.check.InvariantViolation;
import dev.lantern.simulation.check.SavedCardChecker;
import dev.lantern.simulation.check.SavedCardChecker.Purpose;
import dev.lantern.testkit.SimulatedWorld;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;

/** One customer with one card, which is saved, pays, is removed, and is then still presented. */
final class Shopper {
  private static final long MAX_STEP_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(400);
  private static final int MAX_PAYMENT_COUNT = 6;
  private static final int MISUSE_COUNT = 3;

  private final SimulatedWorld world;
  private final RandomGenerator random;
  private final RetryingClient client;
  private final SavedCardChecker checker;
  private final CiphertextChecker ciphertextChecker;
  private final String cardNumber;
  private final String otherCustomerId;
  private String customerId = "";
  private String cardId = "";
  private boolean isRemovalRequested;
  private boolean isDeleted;
  private boolean isSaved;
  private int openStepCount;

  /** {@code otherCustomerId} is empty for none. */
  Shopper(
      SimulatedWorld world,
      RetryingClient client,
      SavedCardChecker checker,
      CiphertextChecker ciphertextChecker,
      String cardNumber,
      String otherCustomerId) {
    this.world = world;
    this.random = world.getRandom();
    this.client = client;
    this.checker = checker;
    this.ciphertextChecker = ciphertextChecker;
    this.cardNumber = cardNumber;
    this.otherCustomerId = otherCustomerId;
  }

  /** Returns the id once the customer exists, and otherwise an empty string. */
  String getCustomerId() {
    return customerId;
  }

  boolean isFinished() {
    return openStepCount == 0;
  }

  void start() {
    sendPost(
        "/v1/customers",
        "name=Shopper",
        response -> {
          customerId = requireStatus(response, "a customer is created", 200).getId();
          if (random.nextBoolean()) {
            saveCard("&payment_method_data[type]=card" + formatCard("payment_method_data[card]"));
          } else {
            sendPost("/v1/payment_methods", "type=card" + formatCard("card"), this::saveStoredCard);
          }
        });
  }

  /** Requires that the customer has the card exactly if it was saved and not removed. */
  void checkCardList() {
    boolean wasRemovalRequested = isRemovalRequested;
    client.sendRequest(
        "GET",
        "/v1/customers/" + customerId + "/payment_methods",
        "",
        response -> {
          if (wasRemovalRequested != isRemovalRequested) {
            return;
          }
          requireStatus(response, "a customer stays until it is deleted", isDeleted ? 404 : 200);
          List<String> ids =
              response.body().path("data").valueStream().map(c -> c.path("id").asString()).toList();
          if (!ids.equals(isSaved && !isRemovalRequested ? List.of(cardId) : List.of())) {
            throw new InvariantViolation("a saved card is listed", customerId + ": " + ids);
          }
        });
  }

  private void saveStoredCard(Response stored) {
    String id = requireStatus(stored, "a card is stored", 200).getId();
    if (random.nextBoolean()) {
      saveCard("&payment_method=" + id);
    } else {
      sendPost(
          "/v1/payment_methods/" + id + "/attach",
          "customer=" + customerId,
          response -> handleSave(response, id));
    }
  }

  private void saveCard(String card) {
    Consumer<Response> onResponse =
        response -> handleSave(response, response.body().path("payment_method").asString());
    String form = "&customer=" + customerId + card;
    if (random.nextInt(3) == 0) {
      sendPost("/v1/setup_intents", "confirm=true" + form, onResponse);
    } else {
      sendPayment(Purpose.FIRST_USE, "&setup_future_usage=off_session" + form, onResponse);
    }
  }

  private void handleSave(Response response, String savedId) {
    isSaved = requireStatus(response, "a card is approved or declined", 200, 402).status() == 200;
    cardId = savedId;
    if (!isSaved || random.nextBoolean()) {
      checkCardList();
    }
    if (isSaved) {
      useCard(random.nextInt(1, MAX_PAYMENT_COUNT));
    }
  }

  /** The payments overlap each other and the removal. */
  private void useCard(int remainingCount) {
    Purpose purpose = random.nextBoolean() ? Purpose.RENEWAL : Purpose.CHECKOUT;
    sendPayment(
        purpose,
        formatSavedCard(customerId) + "&off_session=" + (purpose == Purpose.RENEWAL),
        response -> {
          if (!isRemovalRequested || response.status() != 400) {
            requireStatus(response, "a saved card pays", 200, 402);
          }
        });
    if (random.nextInt(3) == 0) {
      misuseCard(Purpose.WRONG_CUSTOMER, random.nextBoolean() ? otherCustomerId : "");
    }
    if (remainingCount > 1) {
      scheduleStep(() -> useCard(remainingCount - 1));
    } else if (random.nextInt(4) != 0) {
      scheduleStep(this::removeCard);
    }
  }

  private void removeCard() {
    isRemovalRequested = true;
    isDeleted = random.nextInt(3) == 0;
    Consumer<Response> onRemoved =
        response -> {
          requireStatus(response, "a saved card can be removed", 200);
          for (int count = 0; count < MISUSE_COUNT; count++) {
            misuseCard(Purpose.REMOVED_CARD, count == 0 ? "" : customerId);
          }
        };
    ciphertextChecker.addRemoval(ObjectType.PAYMENT_METHOD.parseId(cardId).orElseThrow());
    if (isDeleted) {
      ciphertextChecker.addRemoval(ObjectType.CUSTOMER.parseId(customerId).orElseThrow());
      client.sendRequest("DELETE", "/v1/customers/" + customerId, "", onRemoved);
    } else {
      sendPost("/v1/payment_methods/" + cardId + "/detach", "", onRemoved);
    }
  }

  private void misuseCard(Purpose purpose, String namedCustomerId) {
    sendPayment(
        purpose,
        formatSavedCard(namedCustomerId),
        response -> requireStatus(response, "a misused card is refused", 400, 402));
  }

  private void sendPayment(Purpose purpose, String form, Consumer<Response> onResponse) {
    sendPost(
        "/v1/payment_intents",
        "confirm=true&currency=usd&amount=" + checker.registerPayment(purpose) + form,
        onResponse);
  }

  private void sendPost(String path, String form, Consumer<Response> onResponse) {
    client.sendRequest("POST", path, form, onResponse);
  }

  private void scheduleStep(Runnable step) {
    openStepCount++;
    world.schedule(
        random.nextLong(MAX_STEP_DELAY_NANOS),
        () -> {
          openStepCount--;
          step.run();
        });
  }

  private String formatSavedCard(String namedCustomerId) {
    return "&payment_method=" + cardId + "&customer=" + namedCustomerId;
  }

  private String formatCard(String name) {
    return "&%1$s[exp_month]=1&%1$s[exp_year]=2035&%1$s[number]=%2$s".formatted(name, cardNumber);
  }

  private Response requireStatus(Response response, String invariant, int... expectedStatuses) {
    if (IntStream.of(expectedStatuses).noneMatch(status -> status == response.status())) {
      throw new InvariantViolation(invariant, "customer=" + customerId + " " + response);
    }
    return response;
  }
}
