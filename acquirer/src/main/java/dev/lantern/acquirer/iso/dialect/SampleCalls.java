package dev.lantern.acquirer.iso.dialect;

import dev.lantern.acquirer.link.CallContext;
import dev.lantern.payments.acquirer.AcquirerReferences;
import dev.lantern.payments.acquirer.proto.AcquirerAccount;
import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.AcquirerOperation;
import dev.lantern.payments.acquirer.proto.AuthorizeCall;
import dev.lantern.payments.acquirer.proto.CardAcceptor;
import dev.lantern.payments.acquirer.proto.StoredCredential.Usage;
import dev.lantern.payments.acquirer.proto.TransactionKind;
import java.util.List;
import java.util.stream.Stream;

/**
 * The calls that a dialect must be able to encode before it is accepted. Lantern's own values are
 * as long as they get, and those that the host assigns are as short.
 */
final class SampleCalls {
  static final long CALL_ID = 999_999_999_999_999_999L;

  private static final long TIME_MS = 1_900_000_000_000L;
  private static final String LONG_TEXT = "X".repeat(99);
  private static final CardAcceptor ACCEPTOR =
      CardAcceptor.newBuilder()
          .setCategory("5999")
          .setDescriptorText("X".repeat(22))
          .setCity("X".repeat(13))
          .setCountry("US")
          .setPostalCode("X".repeat(10))
          .addAccounts(AcquirerAccount.newBuilder().setMerchantId("1").setTerminalId("1"))
          .build();

  static final CallContext CONTEXT = createContext("", ACCEPTOR);

  private static final AcquirerOperation OPERATION =
      AcquirerOperation.newBuilder()
          .setReference(AcquirerReferences.MAX_REFERENCE)
          .setCreatedAtMs(TIME_MS)
          .setAmount(99_999_999)
          .setCurrency("usd")
          .build();

  private SampleCalls() {}

  static CallContext createContext(String acquirer, CardAcceptor acceptor) {
    return new CallContext(acquirer, _ -> acceptor, _ -> "", () -> TIME_MS);
  }

  /** Returns one call for each entry of a table that {@code kind} can use. */
  static List<AcquirerCall> createCalls(MessageKind kind) {
    return Stream.of(0, 1, 2, 3).map(variant -> createCall(kind, variant)).toList();
  }

  static AcquirerCall createCall(MessageKind kind, int variant) {
    AcquirerCall.Builder call = AcquirerCall.newBuilder().setMerchant(1);
    TransactionKind originalKind = TransactionKind.forNumber(variant);
    switch (kind) {
      case SALE, AUTHORIZATION, VERIFICATION -> call.setAuthorize(createAuthorization(variant));
      case CAPTURE ->
          call.getCaptureBuilder().setOperation(OPERATION).setAuthorizationTransactionId(1);
      case REFUND -> call.getRefundBuilder().setOperation(OPERATION).setChargeTransactionId(1);
      case REVERSAL, REVERSAL_BY_ID, PARTIAL_REVERSAL ->
          call.getReverseBuilder()
              .setOperation(OPERATION)
              .setOriginalKind(originalKind)
              .setTransactionId(1);
      case INQUIRY ->
          call.getInquireBuilder()
              .setReference(OPERATION.getReference())
              .setOperation(OPERATION)
              .setOriginalKind(originalKind);
      case UPLOAD_BATCH_PART ->
          call.getUploadBatchPartBuilder()
              .setBatchId(1)
              .addItemsBuilder()
              .setMerchant(1)
              .setReference(OPERATION.getReference())
              .setTransactionId(1)
              .setAmount(OPERATION.getAmount())
              .setCurrency(OPERATION.getCurrency());
      default -> call.getInquireBatchBuilder().setBatchId(1);
    }
    return call.build();
  }

  private static AuthorizeCall.Builder createAuthorization(int variant) {
    AuthorizeCall.Builder call =
        AuthorizeCall.newBuilder()
            .setOperation(OPERATION)
            .setCardNumber("4".repeat(19))
            .setExpiryYear(2030)
            .setExpiryMonth(12)
            .setCvc("1234")
            .setAddressLine(LONG_TEXT)
            .setPostalCode(LONG_TEXT);
    call.getThreeDSecureBuilder()
        .setVersion("2.2.0")
        .setElectronicCommerceIndicator("05")
        .setCryptogram("A".repeat(27) + "=")
        .setTransactionId("X".repeat(36));
    if (Usage.forNumber(variant) instanceof Usage usage) {
      call.getStoredCredentialBuilder().setUsage(usage).setNetworkTransactionId("1");
    }
    return call;
  }
}
