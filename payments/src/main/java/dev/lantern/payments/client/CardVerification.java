package dev.lantern.payments.client;

import dev.lantern.payments.acquirer.PaymentTraits;
import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.AcquirerOperation;
import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.acquirer.proto.AuthorizeCall;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.operation.References;
import dev.lantern.replication.gateway.Lease;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Asks an issuer whether a card is valid. That reserves no funds, so it needs no intent, and a
 * verification without an answer is simply repeated at another acquirer.
 */
final class CardVerification {
  private static final int MAX_SEND_COUNT = 2;

  /** Acquirers require a currency, also for the amount 0. */
  private static final String CURRENCY = "usd";

  /** With shard 0 in the reference, a late response is never taken for a payment's. */
  private static final long SEQUENCE_BOUND = 1L << 37;

  private final PaymentClient client;
  private final int merchant;
  private final AuthorizeCall card;
  private final Consumer<AcquirerResult> onResult;
  private final List<String> usedAcquirers = new ArrayList<>();

  CardVerification(
      PaymentClient client, int merchant, AuthorizeCall card, Consumer<AcquirerResult> onResult) {
    this.client = client;
    this.merchant = merchant;
    this.card = card;
    this.onResult = onResult;
  }

  void sendCall() {
    long epoch = client.lease.getValidEpoch();
    String acquirer =
        epoch == Lease.NO_EPOCH || usedAcquirers.size() == MAX_SEND_COUNT
            ? null
            : client.reserveVerifier(
                new PaymentTraits(
                    PaymentTraits.Kind.VERIFICATION, merchant, "", card.getCardBrand()),
                usedAcquirers::contains);
    if (acquirer == null) {
      onResult.accept(AcquirerResult.getDefaultInstance());
      return;
    }
    usedAcquirers.add(acquirer);
    long deadlineNanos = client.scheduler.getMonotonicNanos() + Operations.SEND_DEADLINE_NANOS;
    client.acquirerPort.send(
        createCall(acquirer),
        () ->
            client.lease.isValid(epoch) && client.scheduler.getMonotonicNanos() - deadlineNanos < 0,
        result -> {
          client.releaseAcquirer(acquirer);
          if (result.getStatus() == AcquirerResult.Status.APPROVED
              || result.getStatus() == AcquirerResult.Status.DECLINED) {
            onResult.accept(result);
          } else {
            sendCall();
          }
        });
  }

  private AcquirerCall createCall(String acquirer) {
    long sequence = client.scheduler.getRandom().nextLong(1, SEQUENCE_BOUND);
    return AcquirerCall.newBuilder()
        .setAcquirer(acquirer)
        .setMerchant(merchant)
        .setAuthorize(
            card.toBuilder()
                .setIsVerification(true)
                .setAuthorizationOnly(true)
                .setOperation(
                    AcquirerOperation.newBuilder()
                        .setReference(References.createReference(0, sequence))
                        .setCreatedAtMs(client.scheduler.getWallClockMillis())
                        .setCurrency(CURRENCY)))
        .build();
  }
}
