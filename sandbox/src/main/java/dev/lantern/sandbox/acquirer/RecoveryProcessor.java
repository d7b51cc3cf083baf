package dev.lantern.sandbox.acquirer;

import dev.lantern.common.config.AcquirerProfile.Recovery;
import dev.lantern.common.config.AcquirerProfile.ReversalKey;
import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import dev.lantern.payments.acquirer.proto.ReverseCall;
import dev.lantern.sandbox.acquirer.AcquirerEvent.Type;
import dev.lantern.sandbox.acquirer.Row.Flag;
import java.util.List;

/** Answers inquiries and reversals, within rate limits that both sites share. */
final class RecoveryProcessor {
  private final AcquirerModel model;
  private final Recovery recovery;
  private final RowStore store;
  private final RateWindow inquiryWindow;
  private final RateWindow reversalWindow;

  RecoveryProcessor(AcquirerModel model, SimulatorOptions options, RowStore store) {
    this.model = model;
    this.recovery = model.getRecovery(options);
    this.store = store;
    this.inquiryWindow = new RateWindow(recovery.inquiriesPerSecond());
    this.reversalWindow = new RateWindow(recovery.reversalsPerSecond());
  }

  /** Handles an inquiry or a reversal. If {@code effect} prevents that, it is only recorded. */
  AcquirerResult processRecovery(Request request, CallFaults.Effect effect, long nowMs) {
    boolean isRefused = effect.preventsProcessing();
    boolean isInquiry = request.call().hasInquire();
    Type type = isInquiry ? Type.INQUIRY : Type.REVERSAL;
    long reference =
        isInquiry
            ? request.call().getInquire().getReference()
            : request.call().getReverse().getOperation().getReference();
    synchronized (store) {
      if (!(isInquiry ? inquiryWindow : reversalWindow).tryAdmit(nowMs)) {
        store.appendRow(type, reference, nowMs, row -> row.setFlag(Flag.RATE_LIMITED));
        return createResult(Status.RATE_LIMITED);
      }
      if (isInquiry || isRefused) {
        store.appendRow(type, reference, nowMs, row -> row.setFault(effect));
        return isRefused ? createResult(Status.REJECTED) : answerInquiry(reference, nowMs);
      }
      return createResult(processReversal(request, reference, nowMs));
    }
  }

  private AcquirerResult answerInquiry(long reference, long nowMs) {
    List<Row> operations = findOperations(reference);
    List<Row> visibleRows =
        operations.stream().filter(row -> row.getVisibleAtMs() <= nowMs).toList();
    if (visibleRows.isEmpty()) {
      boolean isProcessing = model.reportsProcessing() && !operations.isEmpty();
      return createResult(isProcessing ? Status.PROCESSING : Status.NOT_FOUND);
    }
    List<Row> approvals = visibleRows.stream().filter(row -> row.hasFlag(Flag.APPROVED)).toList();
    if (approvals.isEmpty()) {
      return OperationProcessor.describeDecision(store, visibleRows.getFirst()).build();
    }
    List<Row> liveRows = approvals.stream().filter(row -> !row.hasFlag(Flag.REVERSED)).toList();
    if (liveRows.isEmpty()) {
      return createResult(Status.REVERSED);
    }
    AcquirerResult.Builder result =
        OperationProcessor.describeDecision(store, liveRows.getFirst()).clearTransactions();
    for (Row row : liveRows) {
      boolean isCapture = row.getType() == Type.CAPTURE;
      result.addTransactions(
          store.describeTransaction(isCapture ? store.getRow(row.getOriginalIndex()) : row));
    }
    return result.build();
  }

  private Status processReversal(Request request, long reference, long nowMs) {
    ReverseCall call = request.call().getReverse();
    if (call.getTransactionId() != 0) {
      Row original = store.findTransaction(call.getTransactionId());
      if (original == null || original.getReference() != reference) {
        return recordFailure(reference, Status.UNMATCHED, nowMs);
      }
      return call.getRemainingAmount() > 0
          ? releaseRemainder(original, call.getRemainingAmount(), nowMs)
          : reverseTransaction(original, nowMs);
    }
    if (call.getRemainingAmount() > 0 || recovery.reversalKey() == ReversalKey.TRANSACTION_ID) {
      return recordFailure(reference, Status.REJECTED, nowMs);
    }
    Status status = reverseByReference(request, reference, nowMs);
    return model.hidesReversalResult() ? Status.ACCEPTED : status;
  }

  private Status reverseByReference(Request request, long reference, long nowMs) {
    List<Row> originals =
        findOperations(reference).stream().filter(row -> isNamedBy(row, request)).toList();
    if (originals.isEmpty()) {
      store.appendRow(
          Type.REVERSAL,
          reference,
          nowMs,
          row -> {
            if (recovery.earlyReversalBlocksOriginal()) {
              row.setIdentifiers(request.cardSuffix(), request.traceHash());
              row.setFlag(Flag.BLOCKING);
            }
          });
      return Status.UNMATCHED;
    }
    if (nowMs - originals.getFirst().getReceivedAtMs() < recovery.minReversalAgeMs()) {
      return recordFailure(reference, Status.TOO_EARLY, nowMs);
    }
    Status status = Status.MATCHED;
    for (Row original : originals) {
      if (reverseTransaction(original, nowMs) == Status.ALREADY_SETTLED) {
        status = Status.ALREADY_SETTLED;
      }
    }
    return status;
  }

  private boolean isNamedBy(Row original, Request reversal) {
    boolean hasRequiredCard =
        recovery.reversalKey() != ReversalKey.REFERENCE_AND_CARD
            || original.getType() == Type.REFUND
            || original.getCardSuffix() == reversal.cardSuffix();
    return original.getType() != Type.CAPTURE
        && original.getTraceHash() == reversal.traceHash()
        && hasRequiredCard;
  }

  private Status reverseTransaction(Row original, long nowMs) {
    if (original.hasFlag(Flag.SETTLED)) {
      return recordFailure(original.getReference(), Status.ALREADY_SETTLED, nowMs);
    }
    original.setFlag(Flag.REVERSED);
    return recordMatch(original, 0, nowMs);
  }

  /** The captured amount stays, and settles. */
  private Status releaseRemainder(Row original, long remainingAmount, long nowMs) {
    boolean isValid =
        original.hasFlag(Flag.CAPTURED)
            && original.getSettlementAmount() == remainingAmount
            && remainingAmount < original.getAmount();
    return isValid
        ? recordMatch(original, remainingAmount, nowMs)
        : recordFailure(original.getReference(), Status.REJECTED, nowMs);
  }

  private Status recordMatch(Row original, long remainingAmount, long nowMs) {
    store.appendRow(
        Type.REVERSAL,
        original.getReference(),
        nowMs,
        row -> {
          row.setFlag(Flag.MATCHED);
          row.setOriginalIndex(original.getIndex());
          row.setMoney(original.getAmount() - remainingAmount, original.getCurrency());
          if (remainingAmount > 0) {
            row.setFlag(Flag.PARTIAL);
          }
        });
    return Status.MATCHED;
  }

  private Status recordFailure(long reference, Status status, long nowMs) {
    store.appendRow(Type.REVERSAL, reference, nowMs, row -> {});
    return status;
  }

  private List<Row> findOperations(long reference) {
    return store.findRows(reference).stream()
        .filter(row -> row.getType() != Type.REVERSAL)
        .toList();
  }

  private static AcquirerResult createResult(Status status) {
    return AcquirerResult.newBuilder().setStatus(status).build();
  }
}
