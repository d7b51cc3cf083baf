package dev.lantern.acquirer.iso;

import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import dev.lantern.payments.acquirer.proto.DeclineReason;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The message types and code values of the ISO 8583 protocol. */
public final class IsoCodes {
  public static final int AUTHORIZATION = 100;
  public static final int FINANCIAL = 200;
  public static final int CAPTURE = 220;
  public static final int BATCH_UPLOAD = 320;
  public static final int REVERSAL = 420;
  public static final int REVERSAL_REPEAT = 421;
  public static final int RECONCILIATION = 500;
  public static final int ADMINISTRATIVE = 600;
  public static final int NETWORK_MANAGEMENT = 800;

  public static final String PROCESSING_PURCHASE = "000000";
  public static final String PROCESSING_REFUND = "200000";
  public static final String PROCESSING_INQUIRY = "910000";
  public static final String PROCESSING_LIST_TRANSACTIONS = "920000";
  public static final String PROCESSING_BATCH_INQUIRY = "930000";
  public static final String PROCESSING_LIST_SETTLED = "940000";

  public static final String NETWORK_SIGN_ON = "001";
  public static final String NETWORK_ECHO = "301";

  public static final String SUCCESS = "00";
  public static final String DUPLICATE = "94";

  static final String PARTIAL_APPROVAL = "10";

  /** Approved; honor with identification; approved, VIP. */
  static final Set<String> APPROVALS = Set.of(SUCCESS, "08", "11");

  /** Format error; function not supported. The host did not process the message. */
  static final Set<String> REJECTIONS = Set.of("30", "40");

  /** The usual response code of each decline reason. */
  public static final Map<String, DeclineReason> DECLINE_REASONS =
      Map.of(
          "05", DeclineReason.DECLINE_REASON_GENERIC,
          "06", DeclineReason.DECLINE_REASON_PROCESSING_ERROR,
          "12", DeclineReason.DECLINE_REASON_INVALID_OPERATION,
          "19", DeclineReason.DECLINE_REASON_STALE_REQUEST,
          "41", DeclineReason.DECLINE_REASON_LOST_CARD,
          "43", DeclineReason.DECLINE_REASON_STOLEN_CARD,
          "51", DeclineReason.DECLINE_REASON_INSUFFICIENT_FUNDS,
          "54", DeclineReason.DECLINE_REASON_EXPIRED_CARD,
          "N7", DeclineReason.DECLINE_REASON_INCORRECT_CVC);

  /** The response codes of a 0430. The codes with letters are private extensions. */
  public static final Map<String, Status> REVERSAL_STATUSES =
      Map.ofEntries(
          Map.entry(SUCCESS, Status.MATCHED),
          Map.entry("21", Status.ALREADY_SETTLED),
          Map.entry("25", Status.UNMATCHED),
          Map.entry("40", Status.REJECTED),
          Map.entry("RL", Status.RATE_LIMITED),
          Map.entry("TE", Status.TOO_EARLY));

  private IsoCodes() {}

  /** Returns null unless {@code code} proves a decline. 09, 68, 91, 96 and unknown codes do not. */
  static @Nullable DeclineReason findDeclineReason(String code) {
    return switch (code) {
      // Referrals, card pick-ups, unknown cards and accounts, fraud, limits and stop orders.
      case "01",
          "02",
          "04",
          "07",
          "14",
          "15",
          "34",
          "35",
          "36",
          "37",
          "38",
          "39",
          "42",
          "44",
          "46",
          "52",
          "53",
          "55",
          "56",
          "59",
          "60",
          "61",
          "63",
          "65",
          "66",
          "67",
          "75",
          "78",
          "1A",
          "R0",
          "R1",
          "R3" ->
          DeclineReason.DECLINE_REASON_GENERIC;
      // Invalid merchant, amount or original, and transactions that are not permitted.
      case "03", "13", "25", "57", "58", "62", "64", "93" ->
          DeclineReason.DECLINE_REASON_INVALID_OPERATION;
      case "33" -> DeclineReason.DECLINE_REASON_EXPIRED_CARD;
      case "82" -> DeclineReason.DECLINE_REASON_INCORRECT_CVC;
      case "92" -> DeclineReason.DECLINE_REASON_PROCESSING_ERROR;
      default -> DECLINE_REASONS.get(code);
    };
  }

  /** Returns the type of the response to {@code requestType}: 0430 for both 0420 and 0421. */
  public static int getResponseType(int requestType) {
    return requestType / 10 * 10 + 10;
  }
}
