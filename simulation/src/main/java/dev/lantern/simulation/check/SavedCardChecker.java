package dev.lantern.simulation.check;

import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.AuthorizeCall;
import dev.lantern.payments.acquirer.proto.StoredCredential;
import dev.lantern.simulation.acquirer.ModelAcquirer;
import dev.lantern.simulation.acquirer.ModelTransaction;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Checks the calls that acquirers receive against what the merchant knew when it asked for them.
 * Each payment has an amount of its own, and each card a number of its own.
 */
public final class SavedCardChecker {
  /** Why a merchant asks for a payment. */
  public enum Purpose {
    FIRST_USE,
    CHECKOUT,
    RENEWAL,
    /** The request started after a detachment or a deletion was acknowledged. */
    REMOVED_CARD,
    /** The request names no customer, or one that is not the card's. */
    WRONG_CUSTOMER
  }

  private final Map<Long, Purpose> purposesByAmount = new HashMap<>();
  private final Map<String, Set<Long>> firstReferencesByCard = new HashMap<>();
  private final List<ModelAcquirer> acquirers;

  public SavedCardChecker(List<ModelAcquirer> acquirers) {
    this.acquirers = acquirers;
  }

  /** Returns the amount of a new payment. */
  public long registerPayment(Purpose purpose) {
    long amount = 100L + purposesByAmount.size();
    purposesByAmount.put(amount, purpose);
    return amount;
  }

  public void checkSend(AcquirerCall call) {
    if (!call.hasAuthorize()) {
      return;
    }
    AuthorizeCall authorization = call.getAuthorize();
    Purpose purpose =
        authorization.getIsVerification()
            ? Purpose.FIRST_USE
            : Objects.requireNonNull(
                purposesByAmount.get(authorization.getOperation().getAmount()));
    Set<Long> firstReferences =
        firstReferencesByCard.computeIfAbsent(authorization.getCardNumber(), _ -> new HashSet<>());
    StoredCredential.Usage expectedUsage =
        switch (purpose) {
          case FIRST_USE -> StoredCredential.Usage.FIRST;
          case CHECKOUT -> StoredCredential.Usage.CUSTOMER_INITIATED;
          case RENEWAL -> StoredCredential.Usage.MERCHANT_INITIATED;
          case REMOVED_CARD ->
              throw new InvariantViolation("a detached card never pays", call.toString());
          case WRONG_CUSTOMER ->
              throw new InvariantViolation("a card pays only for its customer", call.toString());
        };
    StoredCredential credential = authorization.getStoredCredential();
    if (!authorization.hasStoredCredential() || credential.getUsage() != expectedUsage) {
      throw new InvariantViolation("a stored credential is marked", purpose + ": " + call);
    }
    if (purpose == Purpose.FIRST_USE) {
      firstReferences.add(authorization.getOperation().getReference());
    } else if (firstReferences.stream()
        .flatMap(this::listNetworkIds)
        .noneMatch(credential.getNetworkTransactionId()::equals)) {
      throw new InvariantViolation("a later use cites the first", firstReferences + ": " + call);
    }
  }

  /** Returns the ids that {@link ModelAcquirer} gives the verification or the payment. */
  private Stream<String> listNetworkIds(long reference) {
    Stream<Long> paymentIds =
        acquirers.stream()
            .flatMap(acquirer -> acquirer.getTransactions().stream())
            .filter(transaction -> transaction.getReference() == reference)
            .map(ModelTransaction::getId);
    return Stream.concat(Stream.of(Long.MAX_VALUE - reference), paymentIds).map(id -> "N" + id);
  }
}
