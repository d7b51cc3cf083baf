package dev.lantern.acquirer.iso;

import static java.nio.charset.StandardCharsets.US_ASCII;

import com.google.protobuf.ByteString;
import dev.lantern.acquirer.json.JsonCodec;
import dev.lantern.payments.acquirer.AcquirerReferences;
import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.AcquirerOperation;
import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import dev.lantern.payments.acquirer.proto.AcquirerTransaction;
import dev.lantern.payments.acquirer.proto.AuthorizeCall;
import dev.lantern.payments.acquirer.proto.DeclineReason;
import dev.lantern.payments.acquirer.proto.NetworkDecline;
import dev.lantern.payments.acquirer.proto.ReverseCall;
import dev.lantern.payments.acquirer.proto.TransactionKind;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.Currency;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Translates calls to ISO 8583 requests, and responses to results. */
public final class IsoCodec {
  private static final String ORIGINAL_INSTITUTION_IDS = "0".repeat(22);
  private static final Pattern ADVICE_PATTERN =
      Pattern.compile(IsoCodes.ADVICE_PREFIX + "([0-9]{2})");

  private IsoCodec() {}

  public static IsoMessage encodeCall(
      AcquirerCall call, Function<ByteString, String> cardDecryptor, LongSupplier wallClock) {
    return switch (call.getKindCase()) {
      case AUTHORIZE -> encodeAuthorization(call.getAuthorize());
      case CAPTURE ->
          encodeOperation(
                  IsoCodes.CAPTURE, IsoCodes.PROCESSING_PURCHASE, call.getCapture().getOperation())
              .setNumber(
                  IsoField.TRANSACTION_ID, call.getCapture().getAuthorizationTransactionId());
      case REFUND ->
          encodeOperation(
                  IsoCodes.FINANCIAL, IsoCodes.PROCESSING_REFUND, call.getRefund().getOperation())
              .setNumber(IsoField.TRANSACTION_ID, call.getRefund().getChargeTransactionId());
      case REVERSE -> encodeReversal(call.getReverse(), cardDecryptor, wallClock.getAsLong());
      case INQUIRE -> encodeAdministrative(IsoCodes.PROCESSING_INQUIRY, call);
      case LIST_TRANSACTIONS -> encodeAdministrative(IsoCodes.PROCESSING_LIST_TRANSACTIONS, call);
      case INQUIRE_BATCH -> encodeAdministrative(IsoCodes.PROCESSING_BATCH_INQUIRY, call);
      case LIST_SETTLED -> encodeAdministrative(IsoCodes.PROCESSING_LIST_SETTLED, call);
      case UPLOAD_BATCH_PART -> encodeDocument(IsoCodes.BATCH_UPLOAD, call);
      case CLOSE_BATCH -> encodeDocument(IsoCodes.RECONCILIATION, call);
      case KIND_NOT_SET -> throw new IllegalArgumentException("The call has no kind");
    };
  }

  /** Returns true if {@code response} answers an authorization, a capture or a refund. */
  static boolean isOperationResponse(IsoMessage response) {
    return response.getType() < IsoCodes.BATCH_UPLOAD;
  }

  public static AcquirerResult.Builder decodeResult(IsoMessage response) {
    String code = response.getField(IsoField.RESPONSE_CODE);
    if (isOperationResponse(response)) {
      return decodeOperationResult(response, code);
    }
    if (response.getType() == IsoCodes.getResponseType(IsoCodes.REVERSAL)) {
      return AcquirerResult.newBuilder()
          .setStatus(IsoCodes.REVERSAL_STATUSES.getOrDefault(code, classifyFailure(code)));
    }
    String document = response.findField(IsoField.DOCUMENT);
    return document == null
        ? AcquirerResult.newBuilder().setStatus(classifyFailure(code))
        : JsonCodec.decodeResponse(document.getBytes(US_ASCII)).result();
  }

  private static AcquirerResult.Builder decodeOperationResult(IsoMessage response, String code) {
    AcquirerResult.Builder result = AcquirerResult.newBuilder();
    boolean isCapture = response.getType() == IsoCodes.getResponseType(IsoCodes.CAPTURE);
    boolean isPartial = code.equals(IsoCodes.PARTIAL_APPROVAL) && !isCapture;
    if (isPartial || IsoCodes.APPROVALS.contains(code) || isUndeclinedRefund(response, code)) {
      return decodeApproval(response, isPartial);
    }
    DeclineReason reason = IsoCodes.findDeclineReason(code);
    if (reason != null) {
      return result
          .setStatus(Status.DECLINED)
          .setDeclineReason(reason)
          .setNetworkDecline(decodeNetworkDecline(response, code));
    }
    // For an authorization, 94 does not tell what became of the other copy.
    return result.setStatus(
        isCapture && code.equals(IsoCodes.DUPLICATE) ? Status.DUPLICATE : classifyFailure(code));
  }

  private static boolean isUndeclinedRefund(IsoMessage response, String code) {
    return code.equals(IsoCodes.NOT_DECLINED)
        && response.getUncheckedField(IsoField.PROCESSING_CODE).equals(IsoCodes.PROCESSING_REFUND);
  }

  private static NetworkDecline.Builder decodeNetworkDecline(IsoMessage response, String code) {
    Matcher advice = ADVICE_PATTERN.matcher(response.getUncheckedField(IsoField.NETWORK_DATA));
    return NetworkDecline.newBuilder()
        .setResponseCode(code)
        .setAdviceCode(advice.matches() ? advice.group(1) : "");
  }

  private static AcquirerResult.Builder decodeApproval(IsoMessage response, boolean isPartial) {
    AcquirerResult.Builder result = AcquirerResult.newBuilder();
    long transactionId =
        response.findField(IsoField.TRANSACTION_ID) == null
            ? 0
            : response.getNumber(IsoField.TRANSACTION_ID);
    // Elsewhere the id 0 means "by reference", so an approval with it could not be reversed.
    if (transactionId == 0) {
      return result.setStatus(Status.UNKNOWN);
    }
    var line = AcquirerTransaction.newBuilder().setTransactionId(transactionId);
    boolean hasAmount = response.findField(IsoField.AMOUNT) != null;
    if (hasAmount) {
      line.setAmount(response.getNumber(IsoField.AMOUNT));
    }
    if (isPartial) {
      // The merchant asked for the whole amount, so the shard voids the listed transaction.
      return result
          .setStatus(Status.DECLINED)
          .setDeclineReason(DeclineReason.DECLINE_REASON_INSUFFICIENT_FUNDS)
          .addTransactions(line);
    }
    // The shard compares it with the request, since a host can approve less under any code.
    if (hasAmount) {
      result.addTransactions(line);
    }
    String approvalCode =
        Objects.requireNonNullElse(response.findField(IsoField.APPROVAL_CODE), "");
    return result
        .setStatus(Status.APPROVED)
        .setTransactionId(transactionId)
        .setApprovalCode(AcquirerReferences.parseApprovalCode(approvalCode));
  }

  private static Status classifyFailure(String code) {
    return IsoCodes.REJECTIONS.contains(code) || IsoCodes.findDeclineReason(code) != null
        ? Status.REJECTED
        : Status.UNKNOWN;
  }

  private static IsoMessage encodeAuthorization(AuthorizeCall call) {
    int type = call.getAuthorizationOnly() ? IsoCodes.AUTHORIZATION : IsoCodes.FINANCIAL;
    IsoMessage request =
        encodeOperation(type, IsoCodes.PROCESSING_PURCHASE, call.getOperation())
            .setField(IsoField.CARD_NUMBER, call.getCardNumber())
            .setNumber(IsoField.EXPIRY, call.getExpiryYear() % 100 * 100L + call.getExpiryMonth());
    String descriptor = call.getStatementDescriptor();
    if (!descriptor.isEmpty()) {
      request.setField(
          IsoField.MERCHANT_NAME,
          descriptor + " ".repeat(IsoField.MERCHANT_NAME.maxLength - descriptor.length()));
    }
    return call.getCvc().isEmpty() ? request : request.setField(IsoField.CVC, call.getCvc());
  }

  private static IsoMessage encodeReversal(
      ReverseCall call, Function<ByteString, String> cardDecryptor, long nowMillis) {
    int type = call.getIsRepeat() ? IsoCodes.REVERSAL_REPEAT : IsoCodes.REVERSAL;
    AcquirerOperation original = call.getOperation();
    String processingCode =
        call.getOriginalKind() == TransactionKind.TRANSACTION_KIND_REFUND
            ? IsoCodes.PROCESSING_REFUND
            : IsoCodes.PROCESSING_PURCHASE;
    // Field 7 is the reversal's own time. The original's time is in field 90.
    IsoMessage request =
        encodeOperation(
            type, processingCode, original.toBuilder().setCreatedAtMs(nowMillis).build());
    if (call.getTransactionId() != 0) {
      return request.setNumber(IsoField.TRANSACTION_ID, call.getTransactionId());
    }
    if (!call.getEncryptedCard().isEmpty()) {
      request.setField(IsoField.CARD_NUMBER, cardDecryptor.apply(call.getEncryptedCard()));
    }
    int originalType =
        call.getOriginalKind() == TransactionKind.TRANSACTION_KIND_AUTHORIZATION
            ? IsoCodes.AUTHORIZATION
            : IsoCodes.FINANCIAL;
    return request.setField(
        IsoField.ORIGINAL_DATA,
        IsoMessage.formatDigits(originalType, 4)
            + request.getField(IsoField.STAN)
            + formatTransmissionTime(original.getCreatedAtMs())
            + ORIGINAL_INSTITUTION_IDS);
  }

  private static IsoMessage encodeOperation(
      int type, String processingCode, AcquirerOperation operation) {
    long reference = operation.getReference();
    IsoMessage request =
        new IsoMessage(type)
            .setField(IsoField.PROCESSING_CODE, processingCode)
            .setNumber(IsoField.AMOUNT, operation.getAmount())
            .setField(
                IsoField.TRANSMISSION_TIME, formatTransmissionTime(operation.getCreatedAtMs()))
            .setNumber(IsoField.STAN, AcquirerReferences.getStan(reference))
            .setField(IsoField.RETRIEVAL_REFERENCE, AcquirerReferences.formatReference(reference))
            .setField(IsoField.TERMINAL_ID, AcquirerReferences.formatTerminalId(reference));
    String currency = operation.getCurrency().toUpperCase(Locale.ROOT);
    return currency.isEmpty()
        ? request
        : request.setNumber(IsoField.CURRENCY, Currency.getInstance(currency).getNumericCode());
  }

  private static IsoMessage encodeAdministrative(String processingCode, AcquirerCall call) {
    return encodeDocument(IsoCodes.ADMINISTRATIVE, call)
        .setField(IsoField.PROCESSING_CODE, processingCode);
  }

  private static IsoMessage encodeDocument(int type, AcquirerCall call) {
    return new IsoMessage(type)
        .setField(IsoField.DOCUMENT, new String(JsonCodec.encodeCall(call), US_ASCII));
  }

  private static String formatTransmissionTime(long unixMillis) {
    LocalDateTime time =
        LocalDateTime.ofEpochSecond(Math.floorDiv(unixMillis, 1000), 0, ZoneOffset.UTC);
    long date = time.getMonthValue() * 100L + time.getDayOfMonth();
    long timeOfDay = time.getHour() * 10_000L + time.getMinute() * 100L + time.getSecond();
    return IsoMessage.formatDigits(date * 1_000_000 + timeOfDay, 10);
  }
}
