package dev.lantern.sandbox.acquirer;

import dev.lantern.common.config.AcquirerProfile.Protocol;
import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.AcquirerOperation;
import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import dev.lantern.sandbox.acquirer.AcquirerEvent.Type;
import dev.lantern.sandbox.acquirer.Row.Flag;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;

/**
 * Decides authorizations, captures and refunds. A request takes effect when it arrives, whatever
 * becomes of its connection; the latency only delays the response and the start of the lag.
 */
final class OperationProcessor {
  private static final long LOOK_ALIKE_WINDOW_MS = Duration.ofSeconds(120).toMillis();
  private static final long REPLAY_WINDOW_MS = Duration.ofDays(7).toMillis();
  private static final long APPROVAL_REPLAY_WINDOW_MS = Duration.ofDays(2).toMillis();

  /** The answer to a request, and the row that records the request. */
  record Decision(AcquirerResult result, Row row) {}

  private final AcquirerModel model;
  private final SimulatorOptions options;
  private final RowStore store;
  private volatile boolean hasAgeLimit;

  OperationProcessor(AcquirerModel model, SimulatorOptions options, RowStore store) {
    this.model = model;
    this.options = options;
    this.store = store;
    this.hasAgeLimit = options.hasAgeLimit();
  }

  void setAgeLimit(boolean isEnabled) {
    hasAgeLimit = isEnabled;
  }

  Decision processOperation(Request request, CallFaults.Effect effect, int latencyMs, long nowMs) {
    AcquirerOperation operation = request.getOperation();
    int lagMs = model.drawLagMs(options, ThreadLocalRandom.current());
    synchronized (store) {
      List<Row> earlierRows = store.findRows(operation.getReference());
      Row firstCopy = findFirstCopy(request, earlierRows, nowMs);
      Row row =
          store.appendRow(
              getType(request.call()),
              operation.getReference(),
              nowMs,
              newRow -> {
                newRow.setMoney(operation.getAmount(), operation.getCurrency());
                newRow.setIdentifiers(request.cardSuffix(), request.traceHash());
                newRow.setDelays(latencyMs, lagMs);
                newRow.setCardUse(CardUse.ofCall(request.call().getAuthorize()));
                if (request.call().getAuthorize().getAuthorizationOnly()) {
                  newRow.setFlag(Flag.AUTHORIZATION_ONLY);
                }
                if (effect.preventsProcessing()) {
                  newRow.setFault(effect);
                  linkOriginal(request.call().getRefund().getChargeTransactionId(), newRow);
                } else if (firstCopy == null) {
                  decideOperation(request, earlierRows, newRow);
                  if (effect == CallFaults.Effect.PARTIAL_APPROVAL
                      && model.getProtocol() == Protocol.ISO_8583
                      && operation.getAmount() > 1) {
                    newRow.setFlag(Flag.PARTIAL);
                  }
                } else {
                  newRow.setFlag(Flag.DEDUPLICATED);
                }
              });
      AcquirerResult result =
          firstCopy == null ? describeDecision(store, row).build() : answerDuplicate(firstCopy);
      return new Decision(Issuer.addChecks(request.call().getAuthorize(), result), row);
    }
  }

  /**
   * Returns the result of the operation in {@code row}, as it was first given. A partial approval
   * lists its transaction, which has the approved amount.
   */
  static AcquirerResult.Builder describeDecision(RowStore store, Row row) {
    if (!row.hasFlag(Flag.APPROVED)) {
      return row.getDecline().createResult();
    }
    Row transaction = row.getType() == Type.CAPTURE ? store.getRow(row.getOriginalIndex()) : row;
    long transactionId = store.getTransactionId(transaction);
    AcquirerResult.Builder result = AcquirerResult.newBuilder();
    if (row.hasFlag(Flag.PARTIAL)) {
      result.addTransactions(store.describeTransaction(row));
    }
    if (row.getCardUse().usage() != null) {
      result.setNetworkTransactionId(Issuer.createNetworkTransactionId(transactionId));
    }
    return result
        .setStatus(Status.APPROVED)
        .setTransactionId(transactionId)
        .setApprovalCode(Issuer.createApprovalCode(transactionId));
  }

  private @Nullable Row findFirstCopy(Request request, List<Row> earlierRows, long nowMs) {
    for (Row earlier : earlierRows) {
      if (earlier.getType() == getType(request.call()) && isCopyOf(request, earlier, nowMs)) {
        return earlier;
      }
    }
    return null;
  }

  private boolean isCopyOf(Request request, Row earlier, long nowMs) {
    if (earlier.getType() == Type.CAPTURE) {
      return earlier.hasFlag(Flag.APPROVED);
    }
    long ageMs = nowMs - earlier.getReceivedAtMs();
    return switch (model.deduplication) {
      case NONE -> false;
      case REJECT_SAME_TRACE -> earlier.getTraceHash() == request.traceHash();
      case REJECT_LOOK_ALIKE ->
          ageMs < LOOK_ALIKE_WINDOW_MS
              && earlier.getCardSuffix() == request.cardSuffix()
              && earlier.getAmount() == request.getOperation().getAmount();
      case REPLAY -> ageMs < REPLAY_WINDOW_MS;
      case REPLAY_COMPLETED_APPROVAL ->
          ageMs < APPROVAL_REPLAY_WINDOW_MS
              && earlier.hasFlag(Flag.APPROVED)
              && nowMs >= earlier.getDecidedAtMs();
    };
  }

  private AcquirerResult answerDuplicate(Row firstCopy) {
    boolean isReplayed =
        switch (model.deduplication) {
          case REPLAY, REPLAY_COMPLETED_APPROVAL -> firstCopy.getType() != Type.CAPTURE;
          case NONE, REJECT_SAME_TRACE, REJECT_LOOK_ALIKE -> false;
        };
    return isReplayed
        ? describeDecision(store, firstCopy).build()
        : AcquirerResult.newBuilder().setStatus(Status.DUPLICATE).build();
  }

  private void decideOperation(Request request, List<Row> earlierRows, Row row) {
    AcquirerCall call = request.call();
    Decline decline;
    if (call.hasCapture()) {
      decline = applyCapture(call.getCapture().getAuthorizationTransactionId(), row);
    } else if (isStale(request, earlierRows, row.getReceivedAtMs())) {
      decline = Decline.STALE_REQUEST;
    } else if (call.hasRefund()) {
      decline = checkRefund(call.getRefund().getChargeTransactionId(), row);
    } else {
      decline = Issuer.findDecline(call.getAuthorize().getCardNumber(), row.getReference());
      if (Issuer.DISPUTED_CARDS.get(call.getAuthorize().getCardNumber()) instanceof Flag flag) {
        row.setFlag(flag);
      }
    }
    if (decline == null) {
      row.setFlag(Flag.APPROVED);
    } else {
      row.setDecline(decline);
    }
  }

  private boolean isStale(Request request, List<Row> earlierRows, long nowMs) {
    long maxAgeMs = hasAgeLimit ? model.getMaxRequestAgeMs(options) : 0;
    if (maxAgeMs > 0 && nowMs - request.getOperation().getCreatedAtMs() > maxAgeMs) {
      return true;
    }
    for (Row earlier : earlierRows) {
      if (earlier.hasFlag(Flag.BLOCKING) && earlier.getTraceHash() == request.traceHash()) {
        return true;
      }
    }
    return false;
  }

  private @Nullable Decline applyCapture(long authorizationId, Row capture) {
    Row original = linkOriginal(authorizationId, capture);
    if (original == null
        || !original.hasFlag(Flag.AUTHORIZATION_ONLY)
        || original.hasFlag(Flag.CAPTURED)) {
      return Decline.INVALID_OPERATION;
    }
    original.setCapturedAmount(capture.getAmount());
    return null;
  }

  /** The sum of the refunds is not limited, so that a processor's double refund is recorded. */
  private @Nullable Decline checkRefund(long chargeId, Row refund) {
    Row original = linkOriginal(chargeId, refund);
    boolean isCharge =
        original != null
            && (original.hasFlag(Flag.CAPTURED) || !original.hasFlag(Flag.AUTHORIZATION_ONLY));
    return isCharge ? null : Decline.INVALID_OPERATION;
  }

  /** Returns the authorization that {@code row} names, if it is live and covers the amount. */
  private @Nullable Row linkOriginal(long transactionId, Row row) {
    Row original = store.findTransaction(transactionId);
    if (original == null || original.getType() != Type.AUTHORIZATION) {
      return null;
    }
    row.setOriginalIndex(original.getIndex());
    boolean isValid =
        original.isLiveTransaction()
            && original.getCurrency().equals(row.getCurrency())
            && original.getSettlementAmount() >= row.getAmount();
    return isValid ? original : null;
  }

  private static Type getType(AcquirerCall call) {
    if (call.hasAuthorize()) {
      return Type.AUTHORIZATION;
    }
    return call.hasCapture() ? Type.CAPTURE : Type.REFUND;
  }
}
