package dev.lantern.simulation;

import com.google.protobuf.ByteString;
import com.google.protobuf.Empty;
import com.google.protobuf.Message;
import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.payments.acquirer.proto.TransactionKind;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.OperationPage;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.payments.proto.ReadOperations;
import dev.lantern.payments.settlement.proto.BatchStatus;
import dev.lantern.payments.settlement.proto.ExceptionKind;
import dev.lantern.payments.settlement.proto.ExceptionPage;
import dev.lantern.payments.settlement.proto.ExceptionResolution;
import dev.lantern.payments.settlement.proto.GetBatchStatus;
import dev.lantern.payments.settlement.proto.ListExceptions;
import dev.lantern.payments.settlement.proto.ResolveException;
import dev.lantern.payments.settlement.proto.ResolveException.Action;
import dev.lantern.payments.settlement.proto.SettlementCommand;
import dev.lantern.payments.settlement.proto.SettlementException;
import dev.lantern.payments.settlement.tables.ExceptionActions;
import dev.lantern.simulation.acquirer.ModelAcquirer;
import dev.lantern.simulation.acquirer.ModelTransaction;
import dev.lantern.simulation.check.FaultHistory;
import dev.lantern.simulation.check.InvariantViolation;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/**
 * Reads and ends exceptions, as {@code lantern settlement} does. The operator learns the truth from
 * the merchants and the acquirers.
 */
final class SimulatedOperator {
  private static final long CALL_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(1);
  private static final int MAX_ATTEMPT_COUNT = 60;

  private final SimulatedCluster cluster;
  private final FaultHistory history;

  SimulatedOperator(SimulatedCluster cluster, FaultHistory history) {
    this.cluster = cluster;
    this.history = history;
  }

  /** Returns the open and closed exceptions. */
  List<SettlementException> readExceptions() {
    List<SettlementException> exceptions = new ArrayList<>();
    for (int shard = 1; shard <= cluster.getTopology().getPaymentShardCount(); shard++) {
      exceptions.addAll(readExceptions(shard));
    }
    return exceptions;
  }

  /** Returns the ledger's operation with {@code reference}, or the default instance. */
  Operation readOperation(long reference) {
    OperationPage page =
        callShard(
            References.getShard(reference),
            ReadOperations.newBuilder().addReferences(reference).build(),
            OperationPage.getDefaultInstance());
    return page.getViewsCount() == 0
        ? Operation.getDefaultInstance()
        : page.getViews(0).getOperation();
  }

  /** Traces each batch, and requires that no shard has recorded a gap unless {@code mayHaveGap}. */
  void checkBatches(boolean mayHaveGap) {
    for (AcquirerProfile profile : cluster.getAcquirerLinks().getProfiles()) {
      for (int shard = 1; shard <= cluster.getTopology().getPaymentShardCount(); shard++) {
        BatchStatus status =
            callShard(
                shard,
                GetBatchStatus.newBuilder().setAcquirer(profile.name()).build(),
                BatchStatus.getDefaultInstance());
        cluster.addTrace(
            "Status: acquirer=%s shard=%d batch=%d stage=%s open=%d voids=%d inDoubt=%d gapEnds=%s unsearchedGaps=%d"
                .formatted(
                    profile.name(),
                    shard,
                    status.getState().getBatchId(),
                    status.getState().getStage(),
                    status.getOpenCount(),
                    status.getVoidCount(),
                    status.getInDoubtCount(),
                    status.getState().getSearchedGapEndsList(),
                    status.getUnsearchedGapsCount()));
        if (!mayHaveGap
            && status.getUnsearchedGapsCount() + status.getState().getSearchedGapEndsCount() > 0) {
          throw new InvariantViolation("only a loss of data leaves a gap", status.toString());
        }
      }
    }
  }

  /** Ends each open exception that has a command. The second pass adopts refunds of adoptions. */
  void resolveExceptions() {
    for (int pass = 0; pass < 2; pass++) {
      for (int shard = 1; shard <= cluster.getTopology().getPaymentShardCount(); shard++) {
        for (SettlementException exception : readExceptions(shard)) {
          if (!exception.getIsClosed()) {
            resolveException(shard, exception);
          }
        }
      }
    }
  }

  /** Fails each suspended operation that its merchant saw fail, and resumes the others. */
  void decideSuspensions() {
    for (SettlementException exception : readExceptions()) {
      if (ExceptionActions.isSuspension(exception.getKey().getKind()) && !exception.getIsClosed()) {
        long reference = exception.getKey().getSubject();
        boolean hasFailed =
            cluster.getPaymentChecker().getFinalOperations().stream()
                .anyMatch(answer ->
                    answer.getReference() == reference && answer.getOutcome() != Outcome.APPROVED);
        Action action = hasFailed ? Action.MARK_FAILED : Action.RESUBMIT;
        cluster.addTrace(action + " " + exception.getKey().getKind() + " reference=" + reference);
        callShard(
            References.getShard(reference),
            ResolveException.newBuilder().setKey(exception.getKey()).setAction(action).build(),
            ExceptionResolution.getDefaultInstance());
      }
    }
  }

  private void resolveException(int shard, SettlementException exception) {
    ModelAcquirer acquirer =
        cluster.getAcquirerLinks().getAcquirer(exception.getKey().getAcquirer());
    long id = exception.getTransaction().getTransactionId();
    // A refund that its merchant was told of leaves nothing to recover.
    if (exception.getKey().getKind() == ExceptionKind.STRAY_REFUND
        && findApproval(acquirer, acquirer.getTransaction(id)).isPresent()) {
      cluster.addTrace("CLOSE STRAY_REFUND id=" + id);
      var command = SettlementCommand.newBuilder().setCloseException(exception.getKey());
      callShard(shard, command.build(), Empty.getDefaultInstance());
    }
    Optional<ResolveException.Builder> decision =
        id == 0 ? Optional.empty() : decideAction(exception, acquirer, acquirer.getTransaction(id));
    decision.ifPresent(request -> {
      ExceptionResolution resolution =
          callShard(
              shard,
              request.setKey(exception.getKey()).build(),
              ExceptionResolution.getDefaultInstance());
      cluster.addTrace(
          "%s %s %s id=%d %s"
              .formatted(
                  request.getAction(),
                  exception.getKey().getKind(),
                  exception.getKey().getAcquirer(),
                  id,
                  resolution.getRefusal()));
      if (resolution.getRefusal().isEmpty() && request.getAction() == Action.VOID) {
        history.addVoidByOperator(acquirer.getTransaction(id));
      }
    });
  }

  private Optional<ResolveException.Builder> decideAction(
      SettlementException exception, ModelAcquirer acquirer, ModelTransaction transaction) {
    ResolveException.Builder request = ResolveException.newBuilder();
    return switch (exception.getKey().getKind()) {
      case UNRECORDED_TRANSACTION ->
          findApproval(acquirer, transaction)
              .map(approval ->
                  request
                      .setAction(Action.ADOPT)
                      .setIsSale(approval.getIsCapturedSeparately())
                      .setMerchant(approval.getMerchant())
                      .setIdempotencyKey(findAdoptableKey(approval))
                      .setPaymentReference(
                          approval.getKind() == OperationKind.REFUND
                              ? approval.getPaymentReference()
                              : 0))
              .or(() ->
                  hasCompensation(acquirer, transaction)
                      ? Optional.empty()
                      : Optional.of(request.setAction(Action.VOID)));
      case MISSING_FROM_REPORT ->
          acquirer.getOmittedIds().remove(transaction.getId())
              ? Optional.of(request.setAction(Action.RESUBMIT))
              : Optional.empty();
      case CAPTURE_UNRESOLVED ->
          transaction.getKind() == TransactionKind.TRANSACTION_KIND_CAPTURE
              ? Optional.of(request.setAction(Action.MARK_APPROVED))
              : Optional.empty();
      default -> Optional.empty();
    };
  }

  /** Merchants retry no payment after a restore. */
  private ByteString findAdoptableKey(Operation approval) {
    return approval.getKind() == OperationKind.REFUND
        ? approval.getIdempotencyKey()
        : ByteString.EMPTY;
  }

  /** A lost history may have refunded a stray, and voiding either part would then be wrong. */
  private boolean hasCompensation(ModelAcquirer acquirer, ModelTransaction transaction) {
    ModelTransaction charge = acquirer.getPayment(transaction);
    return findApproval(acquirer, charge).isEmpty()
        && acquirer.getTransactions().stream()
            .anyMatch(other -> other.isLive() && other.getOriginalId() == charge.getId());
  }

  private Optional<Operation> findApproval(ModelAcquirer acquirer, ModelTransaction transaction) {
    return cluster.getPaymentChecker().getFinalOperations().stream()
        .filter(operation ->
            operation.getOutcome() == Outcome.APPROVED
                && acquirer.hasName(operation.getAcquirer())
                && operation.getDecision().getTransactionId() == transaction.getId())
        .findFirst();
  }

  private List<SettlementException> readExceptions(int shard) {
    List<SettlementException> exceptions = new ArrayList<>();
    ByteString cursor = ByteString.EMPTY;
    do {
      ExceptionPage page =
          callShard(
              shard,
              ListExceptions.newBuilder().setWithClosed(true).setCursor(cursor).build(),
              ExceptionPage.getDefaultInstance());
      exceptions.addAll(page.getExceptionsList());
      cursor = page.getNextCursor();
    } while (!cursor.isEmpty());
    return exceptions;
  }

  /** Runs the cluster until some gateway has obtained the response. */
  private <R extends Message> R callShard(int shard, Message request, R responsePrototype) {
    List<R> responses = new ArrayList<>();
    for (int attempt = 0; attempt < MAX_ATTEMPT_COUNT; attempt++) {
      cluster
          .pickGateway()
          .useShardClient(client ->
              client.call(
                  shard, request, responsePrototype, CALL_TIMEOUT_NANOS, responses::add, () -> {}));
      if (cluster.getWorld().runUntil(() -> !responses.isEmpty(), CALL_TIMEOUT_NANOS)) {
        return responses.getFirst();
      }
    }
    throw new InvariantViolation("an operator gets an answer", "shard=" + shard + " " + request);
  }
}
