package dev.lantern.payments.shard;

import com.google.protobuf.Message;
import dev.lantern.payments.acquirer.CallResults;
import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.acquirer.proto.AcquirerTransaction;
import dev.lantern.payments.acquirer.proto.DeclineReason;
import dev.lantern.payments.operation.Attempts;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.proto.AbandonAttempt;
import dev.lantern.payments.proto.Decision;
import dev.lantern.payments.proto.DecisionSource;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.payments.proto.OutcomeResponse;
import dev.lantern.payments.proto.RecordOutcome;
import dev.lantern.payments.proto.ResultCommand;
import dev.lantern.payments.proto.ShardCommand;
import dev.lantern.payments.shard.OperationTable.KeySlot;
import dev.lantern.replication.cluster.ClusterFormat;
import dev.lantern.replication.shard.Leadership;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Turns results into decisions (P2). A gateway's report needs no lease and no current epoch: it is
 * a fact about the acquirer, like the result of an inquiry (P4).
 */
final class OutcomeService {
  private static final AcquirerResult NOT_SENT =
      AcquirerResult.newBuilder().setStatus(AcquirerResult.Status.NOT_SENT).build();

  private final OperationTable operations;
  private final Leadership leadership;
  private final Proposer proposer;
  private final InDoubtTracker inDoubtTracker;
  private final IntentService intents;
  private final SettlementLeader settlement;
  private final long firstSequenceOfTerm;
  private final Long2ObjectHashMap<AcquirerResult> proposedReports = new Long2ObjectHashMap<>();

  OutcomeService(
      OperationTable operations,
      Leadership leadership,
      Proposer proposer,
      InDoubtTracker inDoubtTracker,
      IntentService intents,
      SettlementLeader settlement) {
    this.operations = operations;
    this.leadership = leadership;
    this.proposer = proposer;
    this.inDoubtTracker = inDoubtTracker;
    this.intents = intents;
    this.settlement = settlement;
    this.firstSequenceOfTerm = operations.getNextSequence();
  }

  boolean hasProposedReport(long reference) {
    return proposedReports.containsKey(reference);
  }

  void handleRecordOutcome(RecordOutcome report, Consumer<Message> responder) {
    if (isFromAnotherAcquirer(report)) {
      responder.accept(OutcomeResponse.getDefaultInstance());
    } else {
      recordReport(report.getReference(), report.getResult(), responder);
    }
  }

  void handleAbandonAttempt(AbandonAttempt report, Consumer<Message> responder) {
    KeySlot keySlot =
        operations.probeKey(report.getKeyHash(), report.getMerchant(), report.getIdempotencyKey());
    Operation operation = keySlot.operation();
    Runnable acknowledgeReport = () -> responder.accept(OutcomeResponse.getDefaultInstance());
    if (operation == null) {
      if (!intents.deferWhileProposed(
          keySlot.slot(), () -> handleAbandonAttempt(report, responder))) {
        leadership.confirmLeadership(acknowledgeReport);
      }
    } else if (operation.getOutcome() == Outcome.PENDING
        && operation.getAttemptId() == report.getAttemptId()) {
      recordReport(operation.getReference(), NOT_SENT, responder);
    } else {
      acknowledgeReport.run();
    }
  }

  /** Proposes a result that is not ambiguous. */
  void proposeResult(
      long reference, AcquirerResult result, DecisionSource source, Proposer.Callback callback) {
    Outcome outcome = toOutcome(result);
    if (outcome == Outcome.PENDING) {
      throw new IllegalArgumentException(
          "status=" + result.getStatus() + " cannot decide reference=" + reference);
    }
    ResultCommand.Builder command =
        ResultCommand.newBuilder()
            .setReference(reference)
            .setOutcome(outcome)
            .setDecision(
                Decision.newBuilder()
                    .setTransactionId(result.getTransactionId())
                    .setApprovalCode(result.getApprovalCode())
                    .setDeclineReason(result.getDeclineReason())
                    .setSource(source));
    boolean hasFormat4 = ClusterFormat.hasFormat4(leadership.getClusterView());
    if (hasFormat4) {
      command.getDecisionBuilder().setTransactionText(result.getTransactionText());
    }
    if (outcome == Outcome.DECLINED && hasFormat4) {
      command.getDecisionBuilder().setNetworkDecline(result.getNetworkDecline());
    }
    OpenOperation open = operations.findOpenOperation(reference);
    addCardResults(command.getDecisionBuilder(), result, open);
    if (result.getStatus() == AcquirerResult.Status.REJECTED
        && open != null
        && Attempts.isDeferrable(open.getIntent().getKind())) {
      command
          .setOutcome(Outcome.DECLINED)
          .setIsRejected(true)
          .getDecisionBuilder()
          .setDeclineReason(DeclineReason.DECLINE_REASON_INVALID_OPERATION);
    }
    if (result.getStatus() == AcquirerResult.Status.REJECTED
        && open != null
        && Operations.isPayment(open.getIntent().getKind())
        && settlement.shouldVoidRejectedPayment(open.getIntent().getAcquirer())) {
      command.setOutcome(Outcome.VOIDED);
    }
    if (outcome == Outcome.NOT_SENT
        && result.getStatus() != AcquirerResult.Status.NOT_SENT
        && open != null
        && Operations.isPayment(open.getIntent().getKind())) {
      // The payment fails like an unsent one. The reason tells operators that the acquirer got it.
      command.getDecisionBuilder().setDeclineReason(DeclineReason.DECLINE_REASON_INVALID_OPERATION);
    }
    for (AcquirerTransaction transaction : result.getTransactionsList()) {
      if (transaction.getTransactionId() != result.getTransactionId()) {
        command
            .addOtherTransactionIds(transaction.getTransactionId())
            .addOtherAmounts(transaction.getAmount());
        if (hasFormat4) {
          command.addOtherTransactionTexts(transaction.getTransactionText());
        }
      }
    }
    proposer.proposeCommand(ShardCommand.newBuilder().setResult(command), callback);
  }

  private void addCardResults(
      Decision.Builder decision, AcquirerResult result, @Nullable OpenOperation open) {
    if (result.hasCardChecks() && ClusterFormat.hasFormat4(leadership.getClusterView())) {
      decision.setCardChecks(result.getCardChecks());
    }
    if (open != null && open.getIntent().getSavesCard()) {
      decision.setNetworkTransactionId(result.getNetworkTransactionId());
    }
  }

  /** Turns an approval of less than the amount into a decline that lists it, so it is voided. */
  private static AcquirerResult declinePartialApproval(Operation intent, AcquirerResult result) {
    if (intent.getKind() == OperationKind.CAPTURE
        || !CallResults.isPartialApproval(result, intent.getAmount())) {
      return result;
    }
    return AcquirerResult.newBuilder()
        .setStatus(AcquirerResult.Status.DECLINED)
        .setDeclineReason(DeclineReason.DECLINE_REASON_INSUFFICIENT_FUNDS)
        .addAllTransactions(result.getTransactionsList())
        .build();
  }

  /** Such a result says nothing about the operation, and its transaction id names another one. */
  private boolean isFromAnotherAcquirer(RecordOutcome report) {
    return !report.getAcquirer().isEmpty()
        && operations.findOperation(report.getReference()) instanceof Operation operation
        && !operation.getAcquirer().equals(report.getAcquirer());
  }

  private void recordReport(long reference, AcquirerResult offered, Consumer<Message> responder) {
    Operation operation = operations.findOperation(reference);
    AcquirerResult result =
        operation == null ? offered : declinePartialApproval(operation, offered);
    if (operation != null && operation.hasDeferral() && hasStrayApproval(operation, result)) {
      proposeReport(reference, result, responder);
    } else if (operation != null && operation.getOutcome() != Outcome.PENDING) {
      if (hasStrayApproval(operation, result)) {
        proposeReport(reference, result, responder);
      } else {
        responder.accept(createResponse(operation));
      }
    } else if (operation == null || !isDecisive(operation, result.getStatus(), toOutcome(result))) {
      startResolution(reference, responder);
    } else if (failsCapture(operation, result.getStatus())) {
      startResolution(reference, responder);
      settlement.confirmRefusal(reference, () -> proposeReport(reference, result, _ -> {}));
    } else {
      proposeReport(reference, result, responder);
    }
  }

  private void startResolution(long reference, Consumer<Message> responder) {
    OpenOperation open = operations.findOpenOperation(reference);
    if (open != null) {
      inDoubtTracker.markInDoubt(open);
    }
    leadership.confirmLeadership(
        () -> responder.accept(createResponse(operations.findOperation(reference))));
  }

  /** Unlike any other stray approval, that of a capture's copy could not be voided afterwards. */
  private boolean failsCapture(Operation intent, AcquirerResult.Status status) {
    if (intent.getKind() != OperationKind.CAPTURE) {
      return false;
    }
    return status == AcquirerResult.Status.DECLINED
        || (status == AcquirerResult.Status.REJECTED
            && Attempts.hasParent(intent)
            && AttemptOutcomes.isNextRejectionFinal(
                operations.getOperation(intent.getParentReference()).getDeferral()));
  }

  private void proposeReport(long reference, AcquirerResult result, Consumer<Message> responder) {
    // Retransmissions must not fill the journal while it cannot commit.
    if (result.equals(proposedReports.put(reference, result))) {
      return;
    }
    proposeResult(
        reference,
        result,
        inDoubtTracker.isInDoubt(reference) ? DecisionSource.LATE_REPORT : DecisionSource.ATTEMPT,
        operation -> {
          proposedReports.remove(reference);
          responder.accept(createResponse(operation));
        });
  }

  private static boolean hasStrayApproval(Operation operation, AcquirerResult result) {
    return (result.getStatus() == AcquirerResult.Status.APPROVED
            && OperationTransitions.isStrayApproval(operation, result.getTransactionId()))
        || result.getTransactionsList().stream()
            .anyMatch(listed ->
                OperationTransitions.isStrayApproval(operation, listed.getTransactionId()));
  }

  private boolean isDecisive(Operation intent, AcquirerResult.Status status, Outcome outcome) {
    if (outcome == Outcome.PENDING || intent.hasDeferral()) {
      return false;
    }
    boolean isCapture = intent.getKind() == OperationKind.CAPTURE;
    if (isCapture && outcome == Outcome.DECLINED) {
      // A decline concerns one send. Only an inquiry tells what became of the others.
      return !mayBeResubmitted(intent) && !hasParentInDoubt(intent);
    }
    if (outcome != Outcome.NOT_SENT || !Attempts.isDeferrable(intent.getKind())) {
      return true;
    }
    if (isCapture && status == AcquirerResult.Status.REJECTED && hasParentInDoubt(intent)) {
      // An acquirer can reject every repetition, so each one must lead to another inquiry.
      return false;
    }
    // A gateway cannot know what became of a capture in doubt, because resolution also sends it.
    return !(isCapture && mayBeResubmitted(intent));
  }

  /** An earlier leader of this epoch may have had {@code capture} in doubt after its deadline. */
  private boolean mayBeResubmitted(Operation capture) {
    long ageMs = proposer.readJournalClock() - capture.getCreatedAtMs();
    return inDoubtTracker.isInDoubt(capture.getReference())
        || (References.getSequence(capture.getReference()) < firstSequenceOfTerm
            && TimeUnit.MILLISECONDS.toNanos(ageMs) > Operations.SEND_DEADLINE_NANOS);
  }

  private boolean hasParentInDoubt(Operation attempt) {
    return Attempts.hasParent(attempt)
        && operations.getOperation(attempt.getParentReference()).getDeferral().getIsInDoubt();
  }

  private static Outcome toOutcome(AcquirerResult result) {
    return switch (result.getStatus()) {
      case APPROVED -> Outcome.APPROVED;
      case DECLINED -> Outcome.DECLINED;
      case NOT_SENT, RATE_LIMITED, NOT_PROCESSED, REJECTED -> Outcome.NOT_SENT;
      default -> Outcome.PENDING;
    };
  }

  private static OutcomeResponse createResponse(@Nullable Operation operation) {
    if (operation == null) {
      return OutcomeResponse.getDefaultInstance();
    }
    return OutcomeResponse.newBuilder()
        .setOutcome(operation.getOutcome())
        .setDecision(operation.getDecision())
        .setIsDeferred(operation.hasDeferral())
        .build();
  }
}
