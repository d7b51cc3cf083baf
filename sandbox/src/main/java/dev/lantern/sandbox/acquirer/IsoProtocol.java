package dev.lantern.sandbox.acquirer;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.lantern.acquirer.iso.dialect.CurrencyNumbers;
import dev.lantern.acquirer.iso.wire.IsoMessage;
import dev.lantern.payments.acquirer.AcquirerReferences;
import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase;
import dev.lantern.payments.acquirer.proto.AcquirerOperation;
import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import dev.lantern.payments.acquirer.proto.AuthorizeCall;
import dev.lantern.payments.acquirer.proto.CardChecks;
import dev.lantern.payments.acquirer.proto.NetworkDecline;
import dev.lantern.payments.acquirer.proto.ThreeDSecure;
import java.time.Duration;
import java.time.LocalDateTime;
import java.time.ZoneOffset;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ThreadLocalRandom;

/** The acquirer's side of the ISO 8583 messages. */
final class IsoProtocol {
  static final String SUCCESS = "00";

  private static final int AUTHORIZATION = 100;
  private static final int FINANCIAL = 200;
  private static final int CAPTURE = 220;
  private static final int BATCH_UPLOAD = 320;
  private static final int PARTIAL_REVERSAL = 400;
  private static final int PARTIAL_REVERSAL_REPEAT = 401;
  private static final int REVERSAL = 420;
  private static final int REVERSAL_REPEAT = 421;
  private static final int RECONCILIATION = 500;
  private static final int ADMINISTRATIVE = 600;
  private static final String PROCESSING_REFUND = "200000";
  private static final String VERIFICATION_CONDITION = "51";

  /** The tag and the length that precede a merchant advice code. */
  private static final String ADVICE_PREFIX = "8402";

  /** By the number of a CardChecks.Check, and of a StoredCredential.Usage. */
  private static final String CHECK_LETTERS = " MNU";

  private static final String USAGE_LETTERS = "FCM";

  private static final String DUPLICATE = "94";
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

  private static final Map<String, KindCase> ADMINISTRATIVE_KINDS =
      Map.of(
          "910000",
          KindCase.INQUIRE,
          "920000",
          KindCase.LIST_TRANSACTIONS,
          "930000",
          KindCase.INQUIRE_BATCH,
          "940000",
          KindCase.LIST_SETTLED,
          "950000",
          KindCase.LIST_DISPUTES);

  private IsoProtocol() {}

  /** Throws {@link IllegalArgumentException} if {@code message} is not a valid call. */
  static Request decodeRequest(IsoMessage message) {
    return switch (message.getType()) {
      case AUTHORIZATION, FINANCIAL, CAPTURE -> decodeOperation(message);
      case REVERSAL, REVERSAL_REPEAT, PARTIAL_REVERSAL, PARTIAL_REVERSAL_REPEAT ->
          decodeReversal(message);
      case BATCH_UPLOAD -> decodeDocument(KindCase.UPLOAD_BATCH_PART, message);
      case RECONCILIATION -> decodeDocument(KindCase.CLOSE_BATCH, message);
      case ADMINISTRATIVE ->
          decodeDocument(
              ADMINISTRATIVE_KINDS.getOrDefault(
                  message.getField(IsoFields.PROCESSING_CODE), KindCase.KIND_NOT_SET),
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
      response.setField(IsoFields.DOCUMENT, new String(document, US_ASCII));
      code = status == Status.TOTALS_MISMATCH ? "95" : SUCCESS;
    } else {
      code = encodeDecision(request, result, response);
    }
    return response.setField(IsoFields.RESPONSE_CODE, code);
  }

  /** Adds the fields of an approval to {@code response}, and returns the response code. */
  private static String encodeDecision(
      Request request, AcquirerResult result, IsoMessage response) {
    boolean isAuthorization = request.call().hasAuthorize();
    if (result.hasCardChecks()) {
      CardChecks checks = result.getCardChecks();
      response.setField(
          IsoFields.CARD_CHECKS,
          ""
              + CHECK_LETTERS.charAt(checks.getCvcValue())
              + CHECK_LETTERS.charAt(checks.getAddressLineValue())
              + CHECK_LETTERS.charAt(checks.getPostalCodeValue()));
    }
    if (!result.getNetworkTransactionId().isEmpty()) {
      response.setField(IsoFields.NETWORK_TRANSACTION_ID, result.getNetworkTransactionId());
    }
    if (result.getStatus() == Status.APPROVED) {
      response.setNumber(IsoFields.TRANSACTION_ID, result.getTransactionId());
      response.setField(
          IsoFields.APPROVAL_CODE, AcquirerReferences.formatApprovalCode(result.getApprovalCode()));
      if (result.getTransactionsCount() > 0) {
        response.setNumber(IsoFields.AMOUNT, result.getTransactions(0).getAmount());
        return PARTIAL_APPROVAL;
      }
      return isAuthorization ? drawCode(APPROVAL_CODES) : SUCCESS;
    }
    return switch (result.getStatus()) {
      case DECLINED -> encodeDecline(result.getNetworkDecline(), response);
      case REJECTED -> request.call().hasAuthorize() ? "30" : drawCode(FOLLOW_UP_REJECTION_CODES);
      default -> DUPLICATE;
    };
  }

  private static String encodeDecline(NetworkDecline decline, IsoMessage response) {
    if (!decline.getAdviceCode().isEmpty()) {
      response.setField(IsoFields.NETWORK_DATA, ADVICE_PREFIX + decline.getAdviceCode());
    }
    return decline.getResponseCode();
  }

  private static String drawCode(List<String> codes) {
    return codes.get(ThreadLocalRandom.current().nextInt(codes.size()));
  }

  private static Request decodeOperation(IsoMessage message) {
    AcquirerOperation.Builder operation =
        decodeReference(message)
            .setCreatedAtMs(parseTransmissionTime(message.getNumber(IsoFields.TRANSMISSION_TIME)))
            .setAmount(message.getNumber(IsoFields.AMOUNT))
            .setCurrency(CurrencyNumbers.getCode(message.getField(IsoFields.CURRENCY)));
    AcquirerCall.Builder call = AcquirerCall.newBuilder();
    if (message.getType() == CAPTURE) {
      call.getCaptureBuilder()
          .setOperation(operation)
          .setAuthorizationTransactionId(message.getNumber(IsoFields.TRANSACTION_ID));
    } else if (message.getField(IsoFields.PROCESSING_CODE).equals(PROCESSING_REFUND)) {
      call.getRefundBuilder()
          .setOperation(operation)
          .setChargeTransactionId(message.getNumber(IsoFields.TRANSACTION_ID));
    } else {
      decodeAuthorization(message, call.getAuthorizeBuilder().setOperation(operation));
    }
    String trace =
        "0"
            + message.getType()
            + message.getField(IsoFields.STAN)
            + message.getField(IsoFields.TRANSMISSION_TIME);
    return createRequest(call, message, trace);
  }

  private static void decodeAuthorization(IsoMessage message, AuthorizeCall.Builder call) {
    call.setAuthorizationOnly(message.getType() == AUTHORIZATION)
        .setIsVerification(
            message.getUncheckedField(IsoFields.CONDITION_CODE).equals(VERIFICATION_CONDITION))
        .setCardNumber(message.getField(IsoFields.CARD_NUMBER))
        .setCvc(message.getUncheckedField(IsoFields.CVC))
        .setAddressLine(message.getUncheckedField(IsoFields.ADDRESS_LINE))
        .setPostalCode(message.getUncheckedField(IsoFields.POSTAL_CODE));
    if (message.findField(IsoFields.STORED_CREDENTIAL) instanceof String credential) {
      call.getStoredCredentialBuilder()
          .setUsageValue(USAGE_LETTERS.indexOf(credential.charAt(0)))
          .setNetworkTransactionId(credential.substring(1));
    }
    if (message.findField(IsoFields.AUTHENTICATION) != null) {
      call.setThreeDSecure(ThreeDSecure.getDefaultInstance());
    }
  }

  private static Request decodeReversal(IsoMessage message) {
    AcquirerCall.Builder call = AcquirerCall.newBuilder();
    call.getReverseBuilder().setOperation(decodeReference(message));
    if (message.getType() < REVERSAL) {
      call.getReverseBuilder()
          .setRemainingAmount(
              Long.parseLong(message.getField(IsoFields.REPLACEMENT_AMOUNTS).strip()));
    }
    if (message.findField(IsoFields.TRANSACTION_ID) != null) {
      call.getReverseBuilder().setTransactionId(message.getNumber(IsoFields.TRANSACTION_ID));
      return createRequest(call, message, "");
    }
    return createRequest(
        call, message, message.getField(IsoFields.ORIGINAL_DATA).substring(0, TRACE_LENGTH));
  }

  private static Request createRequest(
      AcquirerCall.Builder call, IsoMessage message, String trace) {
    String cardNumber = Objects.requireNonNullElse(message.findField(IsoFields.CARD_NUMBER), "");
    return new Request(
        call.build(),
        Request.parseCardSuffix(cardNumber),
        31 * message.getField(IsoFields.TERMINAL_ID).hashCode() + trace.hashCode());
  }

  private static Request decodeDocument(KindCase kind, IsoMessage message) {
    return JsonProtocol.decodeRequest(
        kind, message.getField(IsoFields.DOCUMENT).getBytes(US_ASCII));
  }

  private static AcquirerOperation.Builder decodeReference(IsoMessage message) {
    return AcquirerOperation.newBuilder()
        .setReference(
            AcquirerReferences.parseReference(message.getField(IsoFields.RETRIEVAL_REFERENCE)));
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
