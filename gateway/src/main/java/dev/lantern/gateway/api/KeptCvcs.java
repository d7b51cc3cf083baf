package dev.lantern.gateway.api;

import com.google.protobuf.ByteString;
import dev.lantern.gateway.card.CardCipher;
import dev.lantern.gateway.proto.PaymentMethodDetails;
import dev.lantern.gateway.request.RefusalReason;
import dev.lantern.gateway.validation.CardParameters;
import dev.lantern.payments.client.CvcClient;
import dev.lantern.payments.client.SendCondition;
import dev.lantern.payments.client.SubmissionResult;
import dev.lantern.payments.merchants.Merchant;
import dev.lantern.payments.proto.FindOperation;
import dev.lantern.payments.proto.OperationView;
import dev.lantern.payments.proto.Outcome;
import java.security.GeneralSecurityException;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries the CVC of a stored card to its first payment or verification, without a disk. That
 * attempt erases the CVC. Unless the issuer approves, it also erases the card, which could
 * otherwise pay without a CVC that no issuer has accepted.
 */
final class KeptCvcs {
  /** Replaces a CVC until the erasure of its card has committed. No ciphertext is as short. */
  private static final ByteString DECLINE_MARKER = ByteString.copyFrom(new byte[1]);

  private static final long RETRY_DELAY_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int MAX_RETRY_COUNT = 1_800;
  private static final Logger LOGGER = LoggerFactory.getLogger(KeptCvcs.class);

  private final CustomerServices services;
  private final CvcClient client;
  private final CardCipher cipher;

  /** The pending payments whose decision this loop awaits. */
  private final Set<Long> watchedReferences = new HashSet<>();

  KeptCvcs(CustomerServices services, CvcClient client, CardCipher cipher) {
    this.services = services;
    this.client = client;
    this.cipher = cipher;
  }

  /**
   * Completes with what is to be stored, once a store has the CVC of {@code method}, which has its
   * identity.
   */
  CompletableFuture<CardParameters> keepCvc(Merchant merchant, CardParameters method) {
    String cvc = method.card().cvc();
    CardParameters stored =
        new CardParameters(
            method.card(), method.details().toBuilder().setHadCvc(!cvc.isEmpty()).build());
    if (cvc.isEmpty()) {
      return CompletableFuture.completedFuture(stored);
    }
    CompletableFuture<CardParameters> result = new CompletableFuture<>();
    client.keepCvc(
        merchant.number(),
        method.details().getIdSecretBytes(),
        cipher.encryptNumber(cvc),
        () -> result.complete(stored),
        () -> result.completeExceptionally(createRetryableError()));
    return result;
  }

  /** Returns whether a store may have the CVC of {@code method}. An attached card has used it. */
  boolean mayHaveCvc(PaymentMethodDetails method) {
    return method.getHadCvc()
        && method.getCustomerReference() == 0
        && services.scheduler().getWallClockMillis() - method.getStoredAtMs()
            < TimeUnit.NANOSECONDS.toMillis(CvcClient.LIFETIME_NANOS);
  }

  /** Passes on {@code card}, with its CVC if that is still kept. The payment's result erases it. */
  void addCvc(OperationRequest submission, SelectedCard card, Consumer<SelectedCard> onResult) {
    Merchant merchant = submission.call().getMerchant();
    PaymentMethodDetails method = card.method().details();
    services
        .calls()
        .continueRequest(
            submission,
            findCvc(merchant, method),
            cvc ->
                onResult.accept(
                    cvc.isEmpty()
                        ? card
                        : new SelectedCard(
                            card.method(),
                            card.call().toBuilder().setCvc(cvc).build(),
                            new ErasingCondition(card.sendCondition(), merchant, method))));
  }

  /**
   * Completes with the CVC of the stored {@code method}, or with an empty string if none is kept.
   * Fails if that is unknown, or if the attempt that used the CVC has failed.
   */
  CompletableFuture<String> findCvc(Merchant merchant, PaymentMethodDetails method) {
    CompletableFuture<ByteString> result = new CompletableFuture<>();
    client.findCvc(
        merchant.number(),
        method.getIdSecretBytes(),
        result::complete,
        () -> result.completeExceptionally(createRetryableError()));
    return result.thenApply(encryptedCvc -> {
      if (encryptedCvc.equals(DECLINE_MARKER)) {
        eraseCard(merchant, method, 0);
        throw StoredCards.createErasedError();
      }
      return decryptCvc(encryptedCvc);
    });
  }

  /** Erases the CVC of {@code method}, which an issuer may have seen. */
  void endUse(Merchant merchant, PaymentMethodDetails method, boolean isApproved) {
    if (isApproved) {
      eraseCvc(merchant, method);
    } else {
      client.keepCvc(merchant.number(), method.getIdSecretBytes(), DECLINE_MARKER);
      eraseCard(merchant, method, MAX_RETRY_COUNT);
    }
  }

  /**
   * Erases the card of a voided attempt, unless a later attempt has been approved meanwhile. Within
   * the CVC's lifetime, a missing entry shows that, because a failure leaves {@link
   * #DECLINE_MARKER}.
   */
  private void endVoidedUse(Merchant merchant, PaymentMethodDetails method) {
    Runnable failure = () -> endUse(merchant, method, /* isApproved= */ false);
    client.findCvc(
        merchant.number(),
        method.getIdSecretBytes(),
        encryptedCvc -> {
          if (!encryptedCvc.isEmpty() || !mayHaveCvc(method)) {
            failure.run();
          }
        },
        failure);
  }

  void eraseCvc(Merchant merchant, PaymentMethodDetails method) {
    client.keepCvc(merchant.number(), method.getIdSecretBytes(), ByteString.EMPTY);
  }

  private void eraseCard(Merchant merchant, PaymentMethodDetails method, int retryCount) {
    long reference = method.getStoredReference();
    var unused =
        services
            .eraser()
            .eraseCardNumber(merchant, reference)
            .exceptionally(failure -> {
              if (retryCount > 0) {
                scheduleRetry(() -> eraseCard(merchant, method, retryCount - 1));
              } else {
                LOGGER.warn(
                    "Cannot erase the card with reference={}: {}", reference, failure.toString());
              }
              return null;
            });
  }

  private void scheduleRetry(Runnable task) {
    services.scheduler().schedule(RETRY_DELAY_NANOS, task);
  }

  /** Another gateway can have used a card key that this one has yet to load. */
  private String decryptCvc(ByteString encryptedCvc) {
    try {
      return encryptedCvc.isEmpty() ? "" : cipher.decryptNumber(encryptedCvc);
    } catch (GeneralSecurityException e) {
      LOGGER.warn("Cannot decrypt a kept CVC: {}", e.getMessage());
      throw createRetryableError();
    }
  }

  private static CustomerStore.UnavailableException createRetryableError() {
    return new CustomerStore.UnavailableException(RefusalReason.SHARD_TIMEOUT);
  }

  /**
   * Ends the use of a CVC with its payment's decision. Until then, and if the payment is not sent,
   * the CVC stays for the next attempt.
   */
  private final class ErasingCondition implements SendCondition {
    private final SendCondition condition;
    private final Merchant merchant;
    private final PaymentMethodDetails method;

    ErasingCondition(SendCondition condition, Merchant merchant, PaymentMethodDetails method) {
      this.condition = condition;
      this.merchant = merchant;
      this.method = method;
    }

    @Override
    public void awaitDecision(Consumer<Boolean> onDecided) {
      condition.awaitDecision(onDecided);
    }

    @Override
    public void handleResult(SubmissionResult result) {
      condition.handleResult(result);
      if (result instanceof SubmissionResult.Completed completed && usesCard(completed.view())) {
        applyOutcome(completed.view().getOperation().getOutcome());
      } else if (result instanceof SubmissionResult.Pending(OperationView view)
          && usesCard(view)
          && watchedReferences.add(view.getOperation().getReference())) {
        watchPayment(view.getOperation().getReference(), MAX_RETRY_COUNT);
      }
    }

    /**
     * A replay returns an earlier attempt, after which its PaymentIntent can have changed cards.
     */
    private boolean usesCard(OperationView view) {
      return StoredCards.describeCard(view.getOperation(), 0, 0).method().getStoredReference()
          == method.getStoredReference();
    }

    private void applyOutcome(Outcome outcome) {
      if (outcome == Outcome.VOIDED) {
        endVoidedUse(merchant, method);
      } else if (outcome != Outcome.NOT_SENT && outcome != Outcome.PENDING) {
        endUse(merchant, method, outcome == Outcome.APPROVED);
      }
    }

    private void watchPayment(long reference, int retryCount) {
      CustomerStore store = services.store();
      FindOperation.Builder query =
          FindOperation.newBuilder().setReference(reference).setAsEvent(true);
      var unused =
          store
              .watchOperation(reference)
              .thenCompose(_ -> store.findOperation(merchant, query))
              .thenApply(found -> found.getView().getOperation().getOutcome())
              .exceptionally(_ -> Outcome.PENDING)
              .thenAccept(outcome -> {
                if (outcome == Outcome.PENDING && retryCount > 0) {
                  scheduleRetry(() -> watchPayment(reference, retryCount - 1));
                } else {
                  watchedReferences.remove(reference);
                  applyOutcome(outcome);
                }
              });
    }
  }
}
