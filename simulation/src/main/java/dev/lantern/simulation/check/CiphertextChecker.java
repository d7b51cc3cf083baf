package dev.lantern.simulation.check;

import com.google.protobuf.ByteString;
import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.ReverseCall;
import dev.lantern.payments.proto.CustomerChange;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.OperationView;
import dev.lantern.payments.proto.Outcome;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/** Checks that no encrypted card or customer record is erased before it may be. */
public final class CiphertextChecker {
  private final LongSupplier clockMs;
  private final Map<ByteString, Long> submissionTimesMsByKey = new HashMap<>();
  private final Set<Long> referencesWithCard = new HashSet<>();
  private final Set<Long> removedReferences = new HashSet<>();
  private long cardLifetimeMs = Long.MAX_VALUE;

  /** {@code clockMs} supplies the true time, which no fault changes. */
  public CiphertextChecker(LongSupplier clockMs) {
    this.clockMs = clockMs;
  }

  /** Until this is called, no payment may lose its card. */
  public void setCardLifetime(Duration lifetime) {
    cardLifetimeMs = lifetime.toMillis();
  }

  /** Observes a request before a shard can have received it. */
  public void observeRequest(Operation request) {
    if (!request.getEncryptedCard().isEmpty()) {
      submissionTimesMsByKey.putIfAbsent(request.getIdempotencyKey(), clockMs.getAsLong());
    }
  }

  /** Records that the merchant requests the removal of a card or a customer. */
  public void addRemoval(long reference) {
    removedReferences.add(reference);
  }

  void checkView(OperationView view) {
    checkOperation(view.getOperation());
    if (view.hasPayment()) {
      checkOperation(view.getPayment());
    }
  }

  /** Checks a call to an acquirer that finds a payment by its reference and its card. */
  public void checkCall(AcquirerCall call) {
    if (call.hasAuthorize()
        && submissionTimesMsByKey.containsKey(
            ByteString.copyFromUtf8(call.getAuthorize().getCardNumber()))) {
      referencesWithCard.add(call.getAuthorize().getOperation().getReference());
    }
    ReverseCall reversal = call.getReverse();
    // A reversal has no currency if a restore has lost its payment.
    if (reversal.getTransactionId() == 0
        && !reversal.getOperation().getCurrency().isEmpty()
        && referencesWithCard.contains(reversal.getOperation().getReference())
        && reversal.getEncryptedCard().isEmpty()) {
      throw new InvariantViolation("a queued void keeps its card", call.toString());
    }
  }

  private void checkOperation(Operation operation) {
    Long submittedAtMs = submissionTimesMsByKey.get(operation.getIdempotencyKey());
    // An adopted operation has its key, but neither a fingerprint nor a card.
    if (submittedAtMs == null
        || !operation.getEncryptedCard().isEmpty()
        || operation.getFingerprint().isEmpty()) {
      return;
    }
    // The lifetime starts at the recorded time, which can lag just after a suspension.
    long ageMs = clockMs.getAsLong() - Math.min(submittedAtMs, operation.getCreatedAtMs());
    boolean isPayment =
        operation.getKind() == OperationKind.SALE
            || operation.getKind() == OperationKind.AUTHORIZATION;
    boolean mayBeErased =
        isPayment
            ? operation.getOutcome() != Outcome.PENDING && ageMs >= cardLifetimeMs
            : isRemoved(operation);
    if (!mayBeErased) {
      throw new InvariantViolation(
          "no ciphertext is erased early", "ageMs=" + ageMs + " " + operation);
    }
  }

  private boolean isRemoved(Operation operation) {
    CustomerChange change = operation.getCustomerChange();
    return Stream.of(
            operation.getReference(),
            operation.getPaymentReference(),
            change.getCardReference(),
            change.getCustomerReference())
        .anyMatch(removedReferences::contains);
  }
}
