package dev.lantern.payments.resolution;

import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.AcquirerOperation;
import dev.lantern.payments.batch.Transactions;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.proto.Operation;

/** Builds the inquiry about an operation that the ledger has. */
final class Inquiries {
  private Inquiries() {}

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
