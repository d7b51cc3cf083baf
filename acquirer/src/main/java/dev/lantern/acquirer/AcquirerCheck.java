package dev.lantern.acquirer;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import dev.lantern.common.OperationException;
import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.common.runtime.Location;
import dev.lantern.payments.acquirer.AcquirerReferences;
import dev.lantern.payments.acquirer.TransactionIds;
import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.AcquirerOperation;
import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import dev.lantern.payments.acquirer.proto.AuthorizeCall;
import dev.lantern.payments.acquirer.proto.CardAcceptor;
import dev.lantern.payments.acquirer.proto.TransactionKind;
import dev.lantern.payments.operation.References;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.function.Consumer;

/**
 * Tries a sign-on, a sale, an inquiry and a reversal at one acquirer, without a cluster. If the
 * host has them, it then tries an authorization and its capture, and reverses those too.
 */
public final class AcquirerCheck {
  private static final Duration INQUIRY_PERIOD = Duration.ofSeconds(1);
  private static final long MAX_SEQUENCE = 1L << 37;

  /** Stands for the merchant whose identity the operator gave. */
  private static final int MERCHANT = 1;

  private final AcquirerProfile profile;
  private final TrialConnection connection;
  private final Consumer<String> output;
  private final AcquirerOperation operation;
  private TransactionKind kind = TransactionKind.TRANSACTION_KIND_SALE;

  private AcquirerCheck(
      AcquirerProfile profile,
      TrialConnection connection,
      AcquirerOperation operation,
      Consumer<String> output) {
    this.profile = profile;
    this.connection = connection;
    this.operation = operation;
    this.output = output;
  }

  /**
   * Passes a line for each step to {@code output}, and throws an {@link OperationException} if one
   * failed. A payment that may have been approved is reversed even then.
   */
  public static void runSteps(
      HostSettings settings,
      Location site,
      AuthorizeCall sale,
      CardAcceptor acceptor,
      Consumer<String> output)
      throws InterruptedException {
    try (TrialConnection connection = new TrialConnection(settings, site, acceptor)) {
      output.accept("sign-on   ok");
      AcquirerProfile profile = settings.getProfile();
      AcquirerOperation operation = sale.getOperation();
      new AcquirerCheck(profile, connection, renewOperation(operation), output).trySale(sale);
      if (settings.supportsCapture()) {
        // Some hosts reject a second payment with the same card and amount.
        AcquirerOperation second =
            operation.toBuilder().setAmount(operation.getAmount() + 1).build();
        new AcquirerCheck(profile, connection, renewOperation(second), output).tryCapture(sale);
      }
    }
  }

  /** Gives {@code operation} the present time and a reference of shard 0, which no payment has. */
  private static AcquirerOperation renewOperation(AcquirerOperation operation) {
    return operation.toBuilder()
        .setReference(References.createReference(0, new SecureRandom().nextLong(1, MAX_SEQUENCE)))
        .setCreatedAtMs(System.currentTimeMillis())
        .build();
  }

  private void trySale(AuthorizeCall sale) throws InterruptedException {
    AcquirerResult result = sendPayment("sale", "sale", sale.toBuilder());
    boolean isApproved = result.getStatus() == Status.APPROVED;

    AcquirerResult inquiry = awaitInquiry();
    boolean isFound =
        inquiry.getStatus() == Status.APPROVED
            && (!isApproved || inquiry.getTransactionId() == result.getTransactionId());
    reportStep("inquiry", isFound, describeResult(inquiry));

    finishPayment("sale", isApproved ? result : inquiry, isApproved && isFound);
  }

  private void tryCapture(AuthorizeCall card) throws InterruptedException {
    kind = TransactionKind.TRANSACTION_KIND_AUTHORIZATION;
    AcquirerResult result =
        sendPayment("hold", "authorization", card.toBuilder().setAuthorizationOnly(true));
    if (result.getStatus() != Status.APPROVED) {
      finishPayment("authorization", awaitInquiry(), false);
      return;
    }
    AcquirerCall.Builder call = AcquirerCall.newBuilder();
    call.getCaptureBuilder()
        .setOperation(renewOperation(operation))
        .setAuthorizationTransactionId(result.getTransactionId())
        .setAuthorizationTransactionText(result.getTransactionText());
    AcquirerResult capture = sendCall(call);
    boolean isCaptured = capture.getStatus() == Status.APPROVED;
    reportStep("capture", isCaptured, describeResult(capture));

    finishPayment("authorization", result, isCaptured);
  }

  /** Throws if the host certainly holds nothing. */
  private AcquirerResult sendPayment(String step, String subject, AuthorizeCall.Builder payment)
      throws InterruptedException {
    AcquirerResult result =
        sendCall(AcquirerCall.newBuilder().setAuthorize(payment.setOperation(operation)));
    reportStep(
        step,
        result.getStatus() == Status.APPROVED,
        describeResult(result) + ", reference " + formatReference());
    boolean isRefused = List.of(Status.DECLINED, Status.REJECTED).contains(result.getStatus());
    if (isRefused && result.getTransactionsCount() == 0) {
      throw new OperationException(
          "The host refused the " + subject + ", so the other steps were skipped");
    }
    return result;
  }

  private void finishPayment(String subject, AcquirerResult approval, boolean havePassed)
      throws InterruptedException {
    AcquirerResult reversal = reversePayment(approval);
    boolean isReversed =
        reversal.getStatus() == Status.MATCHED || reversal.getStatus() == Status.ACCEPTED;
    reportStep("reversal", isReversed, describeResult(reversal));
    if (!isReversed) {
      throw new OperationException(
          "The card may be charged; ask the acquirer to void reference " + formatReference());
    }
    if (!havePassed) {
      throw new OperationException("A step failed; the " + subject + " was reversed");
    }
  }

  private String formatReference() {
    return AcquirerReferences.formatReference(operation.getReference());
  }

  private AcquirerResult awaitInquiry() throws InterruptedException {
    long deadlineNanos =
        System.nanoTime() + MILLISECONDS.toNanos(profile.recovery().visibilityLagMs());
    AcquirerCall.Builder call = AcquirerCall.newBuilder();
    call.getInquireBuilder()
        .setReference(operation.getReference())
        .setOperation(operation)
        .setOriginalKind(kind);
    while (true) {
      boolean isLast = System.nanoTime() - deadlineNanos >= 0;
      AcquirerResult result = sendCall(call);
      if (isLast
          || !List.of(Status.NOT_FOUND, Status.PROCESSING, Status.RATE_LIMITED)
              .contains(result.getStatus())) {
        return result;
      }
      Thread.sleep(INQUIRY_PERIOD);
    }
  }

  private AcquirerResult reversePayment(AcquirerResult approval) throws InterruptedException {
    AcquirerCall.Builder call = AcquirerCall.newBuilder();
    call.getReverseBuilder()
        .setOperation(operation)
        .setOriginalKind(kind)
        .setTransactionId(approval.getTransactionId())
        .setTransactionText(approval.getTransactionText());
    if (profile.recovery().reversalKey() == AcquirerProfile.ReversalKey.REFERENCE_AND_CARD) {
      call.getReverseBuilder().setEncryptedCard(connection.getCardToken());
    }
    if (approval.getTransactionId() == 0) {
      long ageMs = System.currentTimeMillis() - operation.getCreatedAtMs();
      Thread.sleep(Math.max(0, profile.recovery().minReversalAgeMs() - ageMs));
    }
    return sendCall(call);
  }

  private AcquirerResult sendCall(AcquirerCall.Builder call) throws InterruptedException {
    return connection.sendCall(call.setMerchant(MERCHANT).build());
  }

  private void reportStep(String step, boolean hasPassed, String details) {
    output.accept("%-9s %s: %s".formatted(step, hasPassed ? "ok" : "FAILED", details));
  }

  private String describeResult(AcquirerResult result) {
    String status = result.getStatus().name().toLowerCase(Locale.ROOT);
    if (result.getStatus() == Status.APPROVED) {
      return status
          + " as "
          + TransactionIds.formatId(result.getTransactionId(), result.getTransactionText());
    }
    String detail = connection.getLastDetail();
    return detail.isEmpty() ? status : status + " (" + detail + ")";
  }
}
