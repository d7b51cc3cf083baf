package dev.lantern.sandbox.acquirer;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.lantern.acquirer.iso.IsoCodes;
import dev.lantern.acquirer.iso.IsoField;
import dev.lantern.acquirer.iso.IsoMessage;
import dev.lantern.payments.acquirer.AcquirerReferences;
import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase;
import dev.lantern.payments.acquirer.proto.AcquirerOperation;
import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import dev.lantern.payments.acquirer.proto.NetworkDecline;
import java.time.Duration;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.Currency;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;

/** The acquirer's side of the ISO 8583 messages. */
final class IsoProtocol {
  private static final String PARTIAL_APPROVAL = "10";
  private static final List<String> SYSTEM_ERROR_CODES = List.of("91", "96");
  private static final List<String> APPROVAL_CODES = List.of("00", "08", "11");

  /** Invalid amount, original not found, and transaction not permitted. */
  private static final List<String> FOLLOW_UP_REJECTION_CODES = List.of("13", "25", "57");

  private static final long HALF_YEAR_SECONDS = Duration.ofDays(183).toSeconds();

  /** The type, STAN and transmission time at the start of field 90. */
  private static final int TRACE_LENGTH = 20;

  private static final Map<Status, String> REVERSAL_CODES =
      Map.of(
          Status.MATCHED,
          "00",
          Status.ALREADY_SETTLED,
          "21",
          Status.UNMATCHED,
          "25",
          Status.REJECTED,
          "40",
          Status.RATE_LIMITED,
          "RL",
          Status.TOO_EARLY,
          "TE");

  /** Where a withdrawn currency shares its number with its successor, the later letters win. */
  private static final Map<Long, String> CURRENCIES_BY_NUMBER =
      Currency.getAvailableCurrencies().stream()
          .collect(
              Collectors.toMap(
                  currency -> (long) currency.getNumericCode(),
                  currency -> currency.getCurrencyCode().toLowerCase(Locale.ROOT),
                  (first, second) -> first.compareTo(second) > 0 ? first : second));

  private static final Map<String, KindCase> ADMINISTRATIVE_KINDS =
      Map.of(
          IsoCodes.PROCESSING_INQUIRY, KindCase.INQUIRE,
          IsoCodes.PROCESSING_LIST_TRANSACTIONS, KindCase.LIST_TRANSACTIONS,
          IsoCodes.PROCESSING_BATCH_INQUIRY, KindCase.INQUIRE_BATCH,
          IsoCodes.PROCESSING_LIST_SETTLED, KindCase.LIST_SETTLED);

  private IsoProtocol() {}

  /** Throws {@link IllegalArgumentException} if {@code message} is not a valid call. */
  static Request decodeRequest(IsoMessage message) {
    return switch (message.getType()) {
      case IsoCodes.AUTHORIZATION, IsoCodes.FINANCIAL, IsoCodes.CAPTURE -> decodeOperation(message);
      case IsoCodes.REVERSAL, IsoCodes.REVERSAL_REPEAT -> decodeReversal(message);
      case IsoCodes.BATCH_UPLOAD -> decodeDocument(KindCase.UPLOAD_BATCH_PART, message);
      case IsoCodes.RECONCILIATION -> decodeDocument(KindCase.CLOSE_BATCH, message);
      case IsoCodes.ADMINISTRATIVE ->
          decodeDocument(
              ADMINISTRATIVE_KINDS.getOrDefault(
                  message.getField(IsoField.PROCESSING_CODE), KindCase.KIND_NOT_SET),
              message);
      default -> throw new IllegalArgumentException("Unknown ISO type=" + message.getType());
    };
  }

  /** Adds the fields of {@code result} to {@code response}. */
  static IsoMessage encodeResult(Request request, AcquirerResult result, IsoMessage response) {
    Status status = result.getStatus();
    String code;
    if (status == Status.UNKNOWN) {
      code = drawCode(SYSTEM_ERROR_CODES);
    } else if (request.call().hasReverse()) {
      code = Objects.requireNonNull(REVERSAL_CODES.get(status));
    } else if (!request.isOperation()) {
      byte[] document = JsonProtocol.encodeResult(request, result);
      response.setField(IsoField.DOCUMENT, new String(document, US_ASCII));
      code = status == Status.TOTALS_MISMATCH ? "95" : IsoCodes.SUCCESS;
    } else {
      code = encodeDecision(request, result, response);
    }
    return response.setField(IsoField.RESPONSE_CODE, code);
  }

  /** Adds the fields of an approval to {@code response}, and returns the response code. */
  private static String encodeDecision(
      Request request, AcquirerResult result, IsoMessage response) {
    boolean isAuthorization = request.call().hasAuthorize();
    if (result.getStatus() == Status.APPROVED) {
      response.setNumber(IsoField.TRANSACTION_ID, result.getTransactionId());
      response.setField(
          IsoField.APPROVAL_CODE, AcquirerReferences.formatApprovalCode(result.getApprovalCode()));
      if (result.getTransactionsCount() > 0) {
        response.setNumber(IsoField.AMOUNT, result.getTransactions(0).getAmount());
        return PARTIAL_APPROVAL;
      }
      return isAuthorization ? drawCode(APPROVAL_CODES) : IsoCodes.SUCCESS;
    }
    return switch (result.getStatus()) {
      case DECLINED -> encodeDecline(result.getNetworkDecline(), response);
      case REJECTED -> request.call().hasAuthorize() ? "30" : drawCode(FOLLOW_UP_REJECTION_CODES);
      default -> IsoCodes.DUPLICATE;
    };
  }

  private static String encodeDecline(NetworkDecline decline, IsoMessage response) {
    if (!decline.getAdviceCode().isEmpty()) {
      response.setField(IsoField.NETWORK_DATA, IsoCodes.ADVICE_PREFIX + decline.getAdviceCode());
    }
    return decline.getResponseCode();
  }

  private static String drawCode(List<String> codes) {
    return codes.get(ThreadLocalRandom.current().nextInt(codes.size()));
  }

  private static Request decodeOperation(IsoMessage message) {
    AcquirerOperation.Builder operation =
        decodeReference(message)
            .setCreatedAtMs(parseTransmissionTime(message.getNumber(IsoField.TRANSMISSION_TIME)))
            .setAmount(message.getNumber(IsoField.AMOUNT))
            .setCurrency(
                CURRENCIES_BY_NUMBER.getOrDefault(message.getNumber(IsoField.CURRENCY), ""));
    AcquirerCall.Builder call = AcquirerCall.newBuilder();
    if (message.getType() == IsoCodes.CAPTURE) {
      call.getCaptureBuilder()
          .setOperation(operation)
          .setAuthorizationTransactionId(message.getNumber(IsoField.TRANSACTION_ID));
    } else if (message.getField(IsoField.PROCESSING_CODE).equals(IsoCodes.PROCESSING_REFUND)) {
      call.getRefundBuilder()
          .setOperation(operation)
          .setChargeTransactionId(message.getNumber(IsoField.TRANSACTION_ID));
    } else {
      call.getAuthorizeBuilder()
          .setOperation(operation)
          .setAuthorizationOnly(message.getType() == IsoCodes.AUTHORIZATION)
          .setCardNumber(message.getField(IsoField.CARD_NUMBER));
    }
    String trace =
        IsoMessage.formatDigits(message.getType(), 4)
            + message.getField(IsoField.STAN)
            + message.getField(IsoField.TRANSMISSION_TIME);
    return createRequest(call, message, trace);
  }

  private static Request decodeReversal(IsoMessage message) {
    AcquirerCall.Builder call = AcquirerCall.newBuilder();
    call.getReverseBuilder().setOperation(decodeReference(message));
    if (message.findField(IsoField.TRANSACTION_ID) != null) {
      call.getReverseBuilder().setTransactionId(message.getNumber(IsoField.TRANSACTION_ID));
      return createRequest(call, message, "");
    }
    return createRequest(
        call, message, message.getField(IsoField.ORIGINAL_DATA).substring(0, TRACE_LENGTH));
  }

  private static Request createRequest(
      AcquirerCall.Builder call, IsoMessage message, String trace) {
    String cardNumber = Objects.requireNonNullElse(message.findField(IsoField.CARD_NUMBER), "");
    return new Request(
        call.build(),
        Request.parseCardSuffix(cardNumber),
        31 * message.getField(IsoField.TERMINAL_ID).hashCode() + trace.hashCode());
  }

  private static Request decodeDocument(KindCase kind, IsoMessage message) {
    return JsonProtocol.decodeRequest(kind, message.getField(IsoField.DOCUMENT).getBytes(US_ASCII));
  }

  private static AcquirerOperation.Builder decodeReference(IsoMessage message) {
    return AcquirerOperation.newBuilder()
        .setReference(
            AcquirerReferences.parseReference(message.getField(IsoField.RETRIEVAL_REFERENCE)));
  }

  /** Field 7 has no year; the one that puts the time nearest to the present is assumed. */
  private static long parseTransmissionTime(long digits) {
    LocalDateTime now = LocalDateTime.now(ZoneOffset.UTC);
    LocalDateTime time =
        LocalDateTime.of(now.getYear(), 1, 1, 0, 0)
            .plusMonths(digits / 100_000_000 - 1)
            .plusDays(digits / 1_000_000 % 100 - 1)
            .plusSeconds(digits / 10_000 % 100 * 3600 + digits / 100 % 100 * 60 + digits % 100);
    long aheadSeconds = time.toEpochSecond(ZoneOffset.UTC) - now.toEpochSecond(ZoneOffset.UTC);
    if (Math.abs(aheadSeconds) > HALF_YEAR_SECONDS) {
      time = time.minusYears(Long.signum(aheadSeconds));
    }
    return time.toEpochSecond(ZoneOffset.UTC) * 1000;
  }
}
