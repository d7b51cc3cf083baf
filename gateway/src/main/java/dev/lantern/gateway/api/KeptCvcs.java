package dev.lantern.gateway.api;

import com.google.protobuf.ByteString;
import dev.lantern.common.runtime.Scheduler;
import dev.lantern.gateway.card.CardCipher;
import dev.lantern.gateway.proto.PaymentMethodDetails;
import dev.lantern.gateway.validation.CardParameters;
import dev.lantern.payments.acquirer.proto.DeclineReason;
import dev.lantern.payments.client.CvcClient;
import dev.lantern.payments.client.SendCondition;
import dev.lantern.payments.client.SubmissionResult;
import dev.lantern.payments.merchants.Merchant;
import dev.lantern.payments.proto.Decision;
import dev.lantern.payments.proto.Outcome;
import java.security.GeneralSecurityException;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Carries the CVC of a stored card to its first payment, without a disk. A card whose CVC the
 * issuer refuses is erased, because it could otherwise pay without one.
 */
record KeptCvcs(Scheduler scheduler, CvcClient client, CardCipher cipher, DataEraser eraser) {
  /** Keeps the CVC of {@code method}, which has its identity, and returns what is to be stored. */
  CardParameters keepCvc(Merchant merchant, CardParameters method) {
    String cvc = method.card().cvc();
    if (!cvc.isEmpty()) {
      client.keepCvc(
          merchant.number(), method.details().getIdSecretBytes(), cipher.encryptNumber(cvc));
    }
    return new CardParameters(
        method.card(), method.details().toBuilder().setHadCvc(!cvc.isEmpty()).build());
  }

  /** Returns whether {@link #addCvc} may find a CVC for {@code card}. */
  boolean mayHaveCvc(SelectedCard card) {
    PaymentMethodDetails method = card.method().details();
    return method.getHadCvc()
        && scheduler.getWallClockMillis() - method.getStoredAtMs()
            < TimeUnit.NANOSECONDS.toMillis(CvcClient.LIFETIME_NANOS);
  }

  /** Passes on {@code card}, with its CVC if that is still kept. The payment's result erases it. */
  void addCvc(Merchant merchant, SelectedCard card, Consumer<SelectedCard> onResult) {
    PaymentMethodDetails method = card.method().details();
    findCvc(
        merchant,
        method,
        cvc -> {
          Consumer<Decision> onUsed =
              decision -> endUse(merchant, method, decision.getDeclineReason());
          onResult.accept(
              cvc.isEmpty()
                  ? card
                  : new SelectedCard(
                      card.method(),
                      card.call().toBuilder().setCvc(cvc).build(),
                      new ErasingCondition(card.sendCondition(), onUsed)));
        });
  }

  /** Passes on the CVC of the stored {@code method}, or an empty string if none is kept. */
  void findCvc(Merchant merchant, PaymentMethodDetails method, Consumer<String> onResult) {
    client.findCvc(
        merchant.number(),
        method.getIdSecretBytes(),
        encryptedCvc -> onResult.accept(decryptCvc(encryptedCvc)));
  }

  /**
   * Erases the CVC of {@code method} after its attempt. A wrong CVC stays, so that requests get the
   * same decline until the card is erased.
   */
  void endUse(Merchant merchant, PaymentMethodDetails method, DeclineReason declineReason) {
    if (declineReason == DeclineReason.DECLINE_REASON_INCORRECT_CVC) {
      eraser.startCardErasure(merchant, method.getStoredReference());
    } else {
      client.keepCvc(merchant.number(), method.getIdSecretBytes(), ByteString.EMPTY);
    }
  }

  /** Another gateway can have used a card key that this one has yet to load. */
  private String decryptCvc(ByteString encryptedCvc) {
    try {
      return encryptedCvc.isEmpty() ? "" : cipher.decryptNumber(encryptedCvc);
    } catch (GeneralSecurityException _) {
      return "";
    }
  }

  /**
   * A request that was refused before its intent leaves the CVC for its retry. So does one that is
   * in doubt, since its CVC may be wrong.
   */
  private record ErasingCondition(SendCondition condition, Consumer<Decision> onUsed)
      implements SendCondition {
    @Override
    public void awaitDecision(Consumer<Boolean> onDecided) {
      condition.awaitDecision(onDecided);
    }

    @Override
    public void handleResult(SubmissionResult result) {
      condition.handleResult(result);
      if (result instanceof SubmissionResult.Completed completed
          && completed.view().getOperation().getOutcome() != Outcome.NOT_SENT) {
        onUsed.accept(completed.view().getOperation().getDecision());
      }
    }
  }
}
