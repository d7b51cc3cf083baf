package dev.lantern.acquirer.iso.dialect;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.lantern.acquirer.json.JsonCodec;
import dev.lantern.acquirer.link.CallContext;
import dev.lantern.acquirer.link.MerchantIdentity;
import dev.lantern.payments.acquirer.AcquirerReferences;
import dev.lantern.payments.acquirer.TransactionIds;
import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.AcquirerOperation;
import dev.lantern.payments.acquirer.proto.AcquirerTransaction;
import dev.lantern.payments.acquirer.proto.AuthorizeCall;
import dev.lantern.payments.acquirer.proto.BatchTotal;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The value of each {@link Variable} for one call. An empty string stands for no value. */
final class CallValues {
  private final AcquirerCall call;
  private final long callId;
  private final CallContext context;
  private final Rows rows;
  private final AcquirerOperation operation;
  private final AuthorizeCall card;
  private final MerchantIdentity merchant;

  CallValues(AcquirerCall call, long callId, CallContext context, Rows rows) {
    this.call = call;
    this.callId = callId;
    this.context = context;
    this.rows = rows;
    this.card = call.getAuthorize();
    this.merchant = context.getMerchant(call);
    this.operation =
        switch (call.getKindCase()) {
          case AUTHORIZE -> card.getOperation();
          case CAPTURE -> call.getCapture().getOperation();
          case REFUND -> call.getRefund().getOperation();
          case INQUIRE ->
              call.getInquire().getOperation().toBuilder()
                  .setReference(call.getInquire().getReference())
                  .build();
          case CLOSE_BATCH -> describeCurrency(call.getCloseBatch().getTotalsList());
          default -> call.getReverse().getOperation();
        };
  }

  /** Pads {@code value} with leading zeros to at least {@code length} digits. */
  static String formatDigits(long value, int length) {
    String digits = Long.toString(value);
    return digits.length() >= length ? digits : "0".repeat(length - digits.length()) + digits;
  }

  /** An operation has the time of its intent, so that either site can rebuild its reversal. */
  long getTimeMs(Variable variable) {
    boolean isOperation = call.hasAuthorize() || call.hasCapture() || call.hasRefund();
    return isOperation
            || variable == Variable.ORIGINAL_TIME
            || variable == Variable.ORIGINAL_LOCAL_TIME
        ? operation.getCreatedAtMs()
        : context.wallClock().getAsLong();
  }

  String getValue(Variable variable) {
    long reference = operation.getReference();
    String currency = operation.getCurrency();
    return switch (variable) {
      case AMOUNT -> Long.toString(operation.getAmount());
      case REMAINING_AMOUNT -> Long.toString(call.getReverse().getRemainingAmount());
      case CURRENCY -> currency.isEmpty() ? "" : CurrencyNumbers.getNumber(currency);
      case CURRENCY_CODE -> currency.toUpperCase(Locale.ROOT);
      case REFERENCE -> AcquirerReferences.formatReference(reference);
      case STAN -> formatDigits(AcquirerReferences.getStan(reference), 6);
      case DERIVED_TERMINAL_ID -> AcquirerReferences.formatTerminalId(reference);
      case CALL_ID -> Long.toString(callId);
      case CALL_STAN -> formatDigits(AcquirerReferences.getStan(callId), 6);
      case KIND -> getKind();
      case TRANSACTION_ID -> getTransactionId();
      case MERCHANT_ID -> merchant.account().getMerchantId();
      case TERMINAL_ID -> merchant.account().getTerminalId();
      case MERCHANT_CATEGORY -> merchant.acceptor().getCategory();
      case DESCRIPTOR -> merchant.selectDescriptor(card);
      case MERCHANT_CITY -> merchant.acceptor().getCity();
      case MERCHANT_COUNTRY -> merchant.acceptor().getCountry();
      case MERCHANT_POSTAL_CODE -> merchant.acceptor().getPostalCode();
      case ENTRY_MODE -> merchant.getEntryMode(card);
      case CARD_NUMBER ->
          call.getReverse().getEncryptedCard().isEmpty()
              ? card.getCardNumber()
              : context.cardDecryptor().apply(call.getReverse().getEncryptedCard());
      case CARD_BRAND -> card.getCardBrand();
      case EXPIRY_YEAR -> call.hasAuthorize() ? formatDigits(card.getExpiryYear() % 100, 2) : "";
      case EXPIRY_MONTH -> call.hasAuthorize() ? formatDigits(card.getExpiryMonth(), 2) : "";
      case CVC -> card.getCvc();
      case CARD_USAGE ->
          card.hasStoredCredential()
              ? YamlNode.formatConstant(card.getStoredCredential().getUsage())
              : "single";
      case NETWORK_TRANSACTION_ID -> card.getStoredCredential().getNetworkTransactionId();
      case ADDRESS_LINE -> card.getAddressLine();
      case POSTAL_CODE -> card.getPostalCode();
      case THREE_D_SECURE_VERSION -> card.getThreeDSecure().getVersion();
      case THREE_D_SECURE_TRANSACTION_ID -> card.getThreeDSecure().getTransactionId();
      case ECI -> card.getThreeDSecure().getElectronicCommerceIndicator();
      case CRYPTOGRAM -> card.getThreeDSecure().getCryptogram();
      case CRYPTOGRAM_HEX ->
          HexFormat.of()
              .withUpperCase()
              .formatHex(Base64.getDecoder().decode(card.getThreeDSecure().getCryptogram()));
      default -> getBatchValue(variable);
    };
  }

  /** A call has one kind, and the fields of the other kinds are 0. */
  private String getBatchValue(Variable variable) {
    return switch (variable) {
      case BATCH_ID ->
          Long.toString(
              call.getUploadBatchPart().getBatchId()
                  | call.getCloseBatch().getBatchId()
                  | call.getInquireBatch().getBatchId()
                  | call.getListSettled().getBatchId());
      case PART_ID -> Long.toString(call.getUploadBatchPart().getPartId());
      case PART_COUNT -> Long.toString(call.getCloseBatch().getPartCount());
      case CURSOR ->
          Long.toUnsignedString(
              call.getListTransactions().getCursor()
                  | call.getListSettled().getCursor()
                  | call.getListDisputes().getCursor());
      case LIMIT ->
          Long.toString(
              call.getListTransactions().getLimit()
                  | call.getListSettled().getLimit()
                  | call.getListDisputes().getLimit());
      case IGNORE_TOTALS -> call.getCloseBatch().getIgnoreTotals() ? "1" : "0";
      case CHARGE_COUNT -> sumTotals(BatchTotal::getChargeCount);
      case CHARGE_AMOUNT -> sumTotals(BatchTotal::getChargeAmount);
      case REFUND_COUNT -> sumTotals(BatchTotal::getRefundCount);
      case REFUND_AMOUNT -> sumTotals(BatchTotal::getRefundAmount);
      case TRANSACTIONS ->
          renderRows(
              rows.transaction(),
              call.getUploadBatchPart().getItemsList(),
              CallValues::describeTransaction);
      case TOTALS ->
          renderRows(rows.total(), call.getCloseBatch().getTotalsList(), CallValues::describeTotal);
      case DOCUMENT -> new String(JsonCodec.encodeCall(call, context), US_ASCII);
      default -> "";
    };
  }

  private String getKind() {
    int number =
        switch (call.getKindCase()) {
          case AUTHORIZE -> card.getAuthorizationOnly() ? 1 : 0;
          case CAPTURE -> 2;
          case REFUND -> 3;
          case INQUIRE -> call.getInquire().getOriginalKindValue();
          default -> call.getReverse().getOriginalKindValue();
        };
    return Variable.KIND.choices.get(number);
  }

  private String getTransactionId() {
    long number =
        call.getCapture().getAuthorizationTransactionId()
            | call.getRefund().getChargeTransactionId()
            | call.getReverse().getTransactionId();
    String text =
        call.getCapture().getAuthorizationTransactionText()
            + call.getRefund().getChargeTransactionText()
            + call.getReverse().getTransactionText();
    return number == 0 ? "" : TransactionIds.formatId(number, text);
  }

  private String sumTotals(ToLongFunction<BatchTotal> getter) {
    return Long.toString(call.getCloseBatch().getTotalsList().stream().mapToLong(getter).sum());
  }

  private <T> String renderRows(
      @Nullable Template layout, List<T> items, Function<T, AcquirerCall> describeItem) {
    return items.stream()
        .map(item -> new CallValues(describeItem.apply(item), callId, context, rows))
        .map(Objects.requireNonNull(layout)::render)
        .collect(Collectors.joining());
  }

  /** A row has the variables that the reversal of its transaction would have. */
  private static AcquirerCall describeTransaction(AcquirerTransaction transaction) {
    AcquirerCall.Builder call =
        AcquirerCall.newBuilder()
            .setMerchant(transaction.getMerchant())
            .setAccountRevision(transaction.getAccountRevision());
    call.getReverseBuilder()
        .setOriginalKind(transaction.getKind())
        .setTransactionId(transaction.getTransactionId())
        .setTransactionText(transaction.getTransactionText())
        .getOperationBuilder()
        .setReference(transaction.getReference())
        .setAmount(transaction.getAmount())
        .setCurrency(transaction.getCurrency());
    return call.build();
  }

  /** A row has the variables of a close with only its total. */
  private static AcquirerCall describeTotal(BatchTotal total) {
    AcquirerCall.Builder call = AcquirerCall.newBuilder();
    call.getCloseBatchBuilder().addTotals(total);
    return call.build();
  }

  private static AcquirerOperation describeCurrency(List<BatchTotal> totals) {
    String currency = totals.size() == 1 ? totals.getFirst().getCurrency() : "";
    return AcquirerOperation.newBuilder().setCurrency(currency).build();
  }
}
