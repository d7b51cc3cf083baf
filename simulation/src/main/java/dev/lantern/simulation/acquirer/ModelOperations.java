package dev.lantern.simulation.acquirer;

import static dev.lantern.simulation.acquirer.ModelAcquirer.createResult;

import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.payments.acquirer.proto.AcquirerOperation;
import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import dev.lantern.payments.acquirer.proto.AuthorizeCall;
import dev.lantern.payments.acquirer.proto.CaptureCall;
import dev.lantern.payments.acquirer.proto.RefundCall;
import dev.lantern.payments.acquirer.proto.TransactionKind;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.random.RandomGenerator;

/** The authorizations, captures, refunds and inquiries of a {@link ModelAcquirer}. */
final class ModelOperations {
  private static final int DECLINE_INTERVAL = 8;
  private static final long LIMIT_PERIOD_MS = 100;

  final Set<Long> uncapturableIds = new HashSet<>();
  final Set<Long> rateLimitedIds = new HashSet<>();
  final Set<Long> refusedChargeIds = new HashSet<>();
  Optional<Status> repeatedCaptureStatus = Optional.empty();
  Optional<Status> captureCopyStatus = Optional.empty();
  boolean approvesAuthorizations;
  int maxCapturesPerPeriod = Integer.MAX_VALUE;

  private final AcquirerProfile profile;
  private final RandomGenerator random;
  private final List<ModelTransaction> transactions;
  private final ModelReversals reversals;
  private final Set<Long> declinedCaptureReferences = new HashSet<>();
  private long limitPeriodIndex;
  private int periodCaptureCount;

  ModelOperations(
      AcquirerProfile profile,
      RandomGenerator random,
      List<ModelTransaction> transactions,
      ModelReversals reversals) {
    this.profile = profile;
    this.random = random;
    this.transactions = transactions;
    this.reversals = reversals;
  }

  AcquirerResult.Builder handleAuthorization(AuthorizeCall call, long nowMs, long latencyMs) {
    TransactionKind kind =
        call.getAuthorizationOnly()
            ? TransactionKind.TRANSACTION_KIND_AUTHORIZATION
            : TransactionKind.TRANSACTION_KIND_SALE;
    boolean isApproved = random.nextInt(DECLINE_INTERVAL) != 0 || approvesAuthorizations;
    ModelTransaction transaction =
        addTransaction(call.getOperation(), kind, isApproved, nowMs, latencyMs);
    transaction.hasStoredCredential = call.hasStoredCredential();
    return describeDecision(transaction);
  }

  AcquirerResult.Builder handleCapture(CaptureCall call, long nowMs) {
    if (nowMs / LIMIT_PERIOD_MS != limitPeriodIndex) {
      limitPeriodIndex = nowMs / LIMIT_PERIOD_MS;
      periodCaptureCount = 0;
    }
    if (rateLimitedIds.contains(call.getAuthorizationTransactionId())
        || ++periodCaptureCount > maxCapturesPerPeriod) {
      return createResult(Status.RATE_LIMITED);
    }

    AcquirerResult.Builder result = executeCapture(call, nowMs);
    return captureCopyStatus.map(ModelAcquirer::createResult).orElse(result);
  }

  private AcquirerResult.Builder executeCapture(CaptureCall call, long nowMs) {
    if (repeatedCaptureStatus.isPresent()) {
      boolean isFirst = declinedCaptureReferences.add(call.getOperation().getReference());
      return createResult(isFirst ? Status.DECLINED : repeatedCaptureStatus.get());
    }
    if (uncapturableIds.contains(call.getAuthorizationTransactionId())) {
      return createResult(Status.REJECTED);
    }
    ModelTransaction authorization =
        transactions.get(Math.toIntExact(call.getAuthorizationTransactionId() - 1));
    if (authorization.captureReference == call.getOperation().getReference()) {
      return createResult(Status.DUPLICATE);
    }
    if (!authorization.isLive()
        || authorization.kind != TransactionKind.TRANSACTION_KIND_AUTHORIZATION) {
      return createResult(Status.DECLINED);
    }
    authorization.kind = TransactionKind.TRANSACTION_KIND_CAPTURE;
    authorization.capturedAtMs = nowMs;
    authorization.amount = call.getOperation().getAmount();
    authorization.captureReference = call.getOperation().getReference();
    return describeDecision(authorization);
  }

  AcquirerResult.Builder handleRefund(RefundCall call, long nowMs, long latencyMs) {
    ModelTransaction refund =
        addTransaction(
            call.getOperation(), TransactionKind.TRANSACTION_KIND_REFUND, true, nowMs, latencyMs);
    refund.originalId = call.getChargeTransactionId();
    if (!refund.isApproved) {
      refusedChargeIds.add(refund.originalId);
    }
    return describeDecision(refund);
  }

  private ModelTransaction addTransaction(
      AcquirerOperation operation,
      TransactionKind kind,
      boolean isApproved,
      long nowMs,
      long latencyMs) {
    long maxAgeMs = profile.maxRequestAgeMs();
    boolean isStale =
        (maxAgeMs > 0 && nowMs - operation.getCreatedAtMs() > maxAgeMs)
            || reversals.blockedReferences.contains(operation.getReference());
    long visibleAtMs = nowMs + latencyMs + profile.recovery().visibilityLagMs();
    transactions.add(
        new ModelTransaction(
            transactions.size() + 1L, operation, kind, isApproved && !isStale, nowMs, visibleAtMs));
    return transactions.getLast();
  }

  AcquirerResult.Builder handleInquiry(long reference, long nowMs) {
    if (declinedCaptureReferences.contains(reference)) {
      return createResult(Status.DECLINED);
    }
    long lagMs = profile.recovery().visibilityLagMs();
    if (captureCopyStatus.equals(Optional.of(Status.DECLINED))
        && transactions.stream()
            .anyMatch(t -> t.captureReference == reference && nowMs - t.capturedAtMs < lagMs)) {
      return createResult(Status.DECLINED);
    }
    List<ModelTransaction> visible =
        transactions.stream()
            .filter(t -> t.operation.getReference() == reference || t.captureReference == reference)
            .filter(t -> t.visibleAtMs <= nowMs)
            .toList();
    List<ModelTransaction> live = visible.stream().filter(ModelTransaction::isLive).toList();
    if (!live.isEmpty()) {
      return describeDecision(live.getFirst())
          .addAllTransactions(live.stream().map(ModelTransaction::toReportItem).toList());
    }
    if (visible.isEmpty()) {
      return createResult(Status.NOT_FOUND);
    }
    boolean wasApproved = visible.stream().anyMatch(t -> t.isApproved);
    return createResult(wasApproved ? Status.REVERSED : Status.DECLINED);
  }

  private static AcquirerResult.Builder describeDecision(ModelTransaction transaction) {
    return createResult(transaction.isApproved ? Status.APPROVED : Status.DECLINED)
        .setTransactionId(transaction.id)
        .setNetworkTransactionId(
            transaction.isApproved && transaction.hasStoredCredential ? "N" + transaction.id : "");
  }
}
