package dev.lantern.payments.resolution;

import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.AcquirerOperation;
import dev.lantern.payments.batch.Transactions;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import org.jspecify.annotations.Nullable;

/** Builds inquiries. */
final class Inquiries {
  private Inquiries() {}

  /** Returns the inquiry about {@code reference}, whose {@code operation} the ledger may lack. */
  static AcquirerCall.Builder createInquiry(
      String acquirer, long reference, @Nullable Operation operation) {
    AcquirerCall.Builder call =
        operation == null || operation.getKind() == OperationKind.TOMBSTONE
            ? AcquirerCall.newBuilder()
            : createInquiry(operation);
    call.getInquireBuilder().setReference(reference);
    return call.setAcquirer(acquirer);
  }

  static AcquirerCall.Builder createInquiry(Operation operation) {
    AcquirerOperation original = Operations.toAcquirerOperation(operation);
    AcquirerCall.Builder call =
        AcquirerCall.newBuilder()
            .setAcquirer(operation.getAcquirer())
            .setMerchant(operation.getMerchant())
            .setAccountRevision(operation.getAccountRevision());
    call.getInquireBuilder()
        .setReference(original.getReference())
        .setOperation(original)
        .setOriginalKind(Transactions.getSentKind(operation));
    return call;
  }
}
