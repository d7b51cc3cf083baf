package dev.lantern.sandbox.load;

import dev.lantern.sandbox.history.proto.ExchangeOrBuilder;
import dev.lantern.sandbox.history.proto.Operation;
import dev.lantern.sandbox.history.proto.Result;
import dev.lantern.sandbox.load.Merchants.Merchant;
import io.netty.util.AsciiString;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The customers of one worker's merchants. A customer's first payment saves its card, and later
 * ones are renewals. A card is detached only while idle, so each answer has one right value.
 */
final class SavedCards {
  private static final AsciiString CUSTOMERS_PATH = AsciiString.cached("/v1/customers");

  /**
   * The part of a storm's warm-up in which the cards are saved. The rest is for the last answers.
   */
  private static final double SAVING_SHARE = 0.75;

  /** {@code cardId} is empty until the card is saved. */
  record Subscription(String customerId, String cardId) {
    static final Subscription NONE = new Subscription("", "");
  }

  private record IdleCard(Merchant merchant, Subscription subscription) {}

  private final OperationFactory operations;
  private final RandomGenerator random;
  private final boolean isStorm;
  private final double detachedShare;
  private final long targetCardCount;
  private final Queue<IdleCard> idleCards = new ArrayDeque<>();

  /** Includes the cards in use, and those that are about to be saved. */
  private long cardCount;

  SavedCards(
      OperationFactory operations,
      RandomGenerator random,
      LoadProfile profile,
      double trafficShare) {
    this.operations = operations;
    this.random = random;
    this.isStorm = profile.isRenewalStorm;
    this.detachedShare = isStorm ? 0 : profile.detachedShare;
    this.targetCardCount = Math.round(profile.savedCardCount * trafficShare);
  }

  /** Returns the renewal of the card that has been idle longest, or else a new customer. */
  MerchantOperation createRequest(Merchants merchants, long submittedAtUs) {
    return cardCount >= targetCardCount && !idleCards.isEmpty()
        ? createRenewal(idleCards.remove(), submittedAtUs)
        : createCustomer(merchants, submittedAtUs);
  }

  private MerchantOperation createRenewal(IdleCard card, long submittedAtUs) {
    return operations.createOperation(
        card.merchant(), planPayment(Operation.AUTHORIZE, card.subscription()), submittedAtUs);
  }

  private MerchantOperation createCustomer(Merchants merchants, long submittedAtUs) {
    cardCount++;
    return operations.createOperation(
        merchants.drawMerchant(random),
        planChange(
            Operation.CREATE_CUSTOMER,
            CUSTOMERS_PATH,
            "name=Customer&email=" + random.nextInt(Integer.MAX_VALUE) + "%40example.com",
            Subscription.NONE),
        submittedAtUs);
  }

  /**
   * Returns a new customer, if fewer cards are saved than are due at this point of the warm-up.
   * After the warm-up it returns the next renewal, whether or not that card's last one has ended.
   *
   * @param warmUpProgress the elapsed share of the warm-up
   */
  @Nullable MerchantOperation createStormRequest(
      Merchants merchants, long submittedAtUs, double warmUpProgress) {
    if (warmUpProgress < 1) {
      return cardCount < targetCardCount * Math.min(1, warmUpProgress / SAVING_SHARE)
          ? createCustomer(merchants, submittedAtUs)
          : null;
    }
    if (idleCards.isEmpty()) {
      return createCustomer(merchants, submittedAtUs);
    }
    idleCards.add(idleCards.element());
    return createRenewal(idleCards.remove(), submittedAtUs);
  }

  /** Returns what the merchant does after the final response to {@code previous}, if anything. */
  Optional<MerchantOperation> continueSubscription(
      MerchantOperation previous, ExchangeOrBuilder response) {
    return Optional.ofNullable(planNextStep(previous, response))
        .map(step ->
            operations.createOperation(previous.merchant, step, response.getReceivedAtUs()));
  }

  private @Nullable OperationSpecification planNextStep(
      MerchantOperation previous, ExchangeOrBuilder response) {
    Operation type = previous.specification.type();
    Subscription subscription = previous.specification.subscription();
    boolean isApproved = response.getResult() == Result.APPROVED;
    if (type == Operation.DETACH_CARD) {
      return isApproved ? planPayment(Operation.MISUSE_CARD, subscription) : null;
    }
    if (type == Operation.MISUSE_CARD
        || (isStorm && !subscription.cardId().isEmpty())
        || (type != Operation.CREATE_CUSTOMER && subscription.equals(Subscription.NONE))) {
      return null;
    }
    if (subscription.cardId().isEmpty() && !isApproved) {
      cardCount--;
      return null;
    }
    if (type == Operation.CREATE_CUSTOMER) {
      return planPayment(Operation.AUTHORIZE, new Subscription(response.getObjectId(), ""));
    }
    return planCardUse(
        previous.merchant,
        new Subscription(subscription.customerId(), response.getPaymentMethodId()));
  }

  private @Nullable OperationSpecification planCardUse(Merchant merchant, Subscription saved) {
    if (random.nextDouble() < detachedShare) {
      cardCount--;
      return planChange(
          Operation.DETACH_CARD,
          AsciiString.of("/v1/payment_methods/" + saved.cardId() + "/detach"),
          "",
          saved);
    }
    idleCards.add(new IdleCard(merchant, saved));
    // Without its customer, a saved card must not pay.
    return random.nextDouble() < detachedShare
        ? planPayment(Operation.MISUSE_CARD, new Subscription("", saved.cardId()))
        : null;
  }

  private OperationSpecification planPayment(Operation type, Subscription subscription) {
    String card =
        subscription.cardId().isEmpty()
            ? "setup_future_usage=off_session&" + operations.drawCardParameters()
            : "payment_method=" + subscription.cardId();
    boolean isRenewal = type == Operation.AUTHORIZE && !subscription.cardId().isEmpty();
    return new OperationSpecification(
        type,
        OperationFactory.PAYMENT_INTENTS_PATH,
        operations.drawAmount("usd"),
        "usd",
        "&currency=usd&confirm=true&customer="
            + subscription.customerId()
            + (isRenewal ? "&off_session=true&" : "&")
            + card,
        OperationFactory.SUCCEEDED,
        "",
        subscription);
  }

  private static OperationSpecification planChange(
      Operation type, AsciiString path, String parameters, Subscription subscription) {
    return new OperationSpecification(type, path, 0, "", parameters, "", "", subscription);
  }
}
