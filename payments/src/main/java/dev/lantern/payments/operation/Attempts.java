package dev.lantern.payments.operation;

import com.google.protobuf.ByteString;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.OperationOrBuilder;

/**
 * Facts about the attempts of a capture or refund (P8). The merchant's operation is its own first
 * attempt. Once it is deferred, each further attempt is an operation that names it as its parent.
 */
public final class Attempts {
  private Attempts() {}

  public static boolean isDeferrable(OperationKind kind) {
    return kind == OperationKind.CAPTURE || kind == OperationKind.REFUND;
  }

  public static boolean hasParent(OperationOrBuilder operation) {
    return operation.getParentReference() != 0;
  }

  /** Returns the request for the next attempt of the deferred {@code parent}. */
  public static Operation createRequest(Operation parent) {
    // No merchant can send this key, because an HTTP header cannot contain NUL.
    String key = "\0" + parent.getReference() + "-" + parent.getDeferral().getAttemptCount();
    Operation.Builder request = Operation.newBuilder();
    if (parent.hasFeeTerms()) {
      request.setFeeTerms(parent.getFeeTerms());
    }
    return request
        .setKind(parent.getKind())
        .setMerchant(parent.getMerchant())
        .setAccountRevision(parent.getAccountRevision())
        .setIdempotencyKey(ByteString.copyFromUtf8(key))
        .setAmount(parent.getAmount())
        .setCurrency(parent.getCurrency())
        .setAcquirer(parent.getAcquirer())
        .setPaymentReference(parent.getPaymentReference())
        .setOriginalTransactionId(parent.getOriginalTransactionId())
        .setOriginalTransactionText(parent.getOriginalTransactionText())
        .setParentReference(parent.getReference())
        .build();
  }

  /** Returns the reference of the attempt that decided {@code operation}, or that is open. */
  public static long getAttemptReference(Operation operation) {
    long reference =
        operation.hasDeferral()
            ? operation.getDeferral().getOpenReference()
            : operation.getDecision().getAttemptReference();
    return reference == 0 ? operation.getReference() : reference;
  }

  /** Returns the reference under which the acquirer has the last attempt of {@code operation}. */
  public static long getLastSentReference(Operation operation) {
    if (operation.getKind() != OperationKind.REFUND) {
      return getAcquirerReference(operation);
    }
    long adoptedReference = operation.getDecision().getAdoptedReference();
    return adoptedReference == 0 ? getAttemptReference(operation) : adoptedReference;
  }

  /** All attempts of a capture share a reference, so that the acquirer recognizes a repetition. */
  public static long getAcquirerReference(OperationOrBuilder operation) {
    return operation.getKind() == OperationKind.CAPTURE && hasParent(operation)
        ? operation.getParentReference()
        : operation.getReference();
  }
}
