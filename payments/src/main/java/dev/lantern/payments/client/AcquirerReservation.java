package dev.lantern.payments.client;

import dev.lantern.payments.acquirer.PaymentTraits;
import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.AuthorizeCall;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.OperationOrBuilder;
import org.jspecify.annotations.Nullable;

/** The acquirer of one attempt of a payment, its in-flight slot there (P7), and its relay (A1). */
final class AcquirerReservation {
  private final PaymentClient client;
  private final int shard;
  private final String acquirer;
  private final RelaySession.@Nullable Route relay;
  private boolean isOverdue;
  private boolean isReleased;

  private AcquirerReservation(PaymentClient client, int shard, String acquirer, long epoch) {
    this.client = client;
    this.shard = shard;
    this.acquirer = acquirer;
    this.relay = client.selectRelay(acquirer, epoch);
  }

  /** Returns null if no acquirer is available. */
  static @Nullable AcquirerReservation tryReserve(
      PaymentClient client, int shard, OperationOrBuilder payment, AuthorizeCall card, long epoch) {
    String acquirer = client.reserveAcquirer(shard, describePayment(payment, card));
    return acquirer == null ? null : new AcquirerReservation(client, shard, acquirer, epoch);
  }

  static PaymentTraits describePayment(OperationOrBuilder payment, AuthorizeCall card) {
    return new PaymentTraits(
        payment.getKind() == OperationKind.SALE
            ? PaymentTraits.Kind.SALE
            : PaymentTraits.Kind.AUTHORIZATION,
        payment.getMerchant(),
        payment.getCurrency(),
        card.getCardBrand());
  }

  String getAcquirer() {
    return acquirer;
  }

  /** Returns 0 if the gateway writes the call itself. */
  long getRelayId() {
    return relay == null ? 0 : relay.relayId();
  }

  /**
   * Passes {@code call} to the relay or to the loop's own link, with {@code sender} as its guard.
   */
  void sendCall(AcquirerCall call, long epoch, long deadlineNanos, OpenSubmission sender) {
    if (relay == null) {
      client.acquirerPort.send(call, sender, sender);
    } else {
      relay.session().sendCall(relay.relayId(), call, epoch, deadlineNanos, sender, sender);
    }
  }

  /** Lets the relay drop its result. While the payment is pending, a leader may still need it. */
  void confirmDecision(long reference) {
    if (relay != null) {
      relay.session().confirmCommit(reference);
    }
  }

  /** The payments of a stalled shard would otherwise take the slots that the other shards need. */
  void markOverdue() {
    if (!isOverdue && !isReleased) {
      isOverdue = true;
      client.cancelReservation(acquirer);
      client.overduePayments.addPayment(shard, acquirer);
    }
  }

  /** Frees the slot, unless that has been done. */
  void releaseSlot(boolean wasGranted) {
    if (isReleased) {
      return;
    }
    isReleased = true;
    if (relay != null) {
      relay.session().releaseRoute(acquirer);
    }
    if (isOverdue) {
      client.overduePayments.removePayment(shard, acquirer);
    } else if (wasGranted) {
      client.releaseAcquirer(acquirer);
    } else {
      client.cancelReservation(acquirer);
    }
  }
}
