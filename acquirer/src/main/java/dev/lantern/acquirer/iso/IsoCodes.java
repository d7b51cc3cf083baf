package dev.lantern.acquirer.iso;

import static dev.lantern.payments.acquirer.proto.DeclineReason.DECLINE_REASON_EXPIRED_CARD;
import static dev.lantern.payments.acquirer.proto.DeclineReason.DECLINE_REASON_GENERIC;
import static dev.lantern.payments.acquirer.proto.DeclineReason.DECLINE_REASON_INCORRECT_CVC;
import static dev.lantern.payments.acquirer.proto.DeclineReason.DECLINE_REASON_INSUFFICIENT_FUNDS;
import static dev.lantern.payments.acquirer.proto.DeclineReason.DECLINE_REASON_INVALID_OPERATION;
import static dev.lantern.payments.acquirer.proto.DeclineReason.DECLINE_REASON_LOST_CARD;
import static dev.lantern.payments.acquirer.proto.DeclineReason.DECLINE_REASON_PROCESSING_ERROR;
import static dev.lantern.payments.acquirer.proto.DeclineReason.DECLINE_REASON_STALE_REQUEST;
import static dev.lantern.payments.acquirer.proto.DeclineReason.DECLINE_REASON_STOLEN_CARD;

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

  /** The tag and the length that precede a merchant advice code in field 63. */
  public static final String ADVICE_PREFIX = "8402";

  public static final String SUCCESS = "00";
  public static final String DUPLICATE = "94";

  static final String PARTIAL_APPROVAL = "10";

  /** No reason to decline. It approves a refund, but for a purchase it reserves no funds. */
  static final String NOT_DECLINED = "85";

  /** Approved; honor with identification; approved, VIP. */
  static final Set<String> APPROVALS = Set.of(SUCCESS, "08", "11");

  /** Format error; function not supported. The host did not process the message. */
  static final Set<String> REJECTIONS = Set.of("30", "40");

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

  /**
   * Returns null unless {@code code} proves a decline. 09, 68, 80, 91, 96 and unknown codes do not.
   * The codes are those of ISO 8583:1987, Visa and Mastercard.
   */
  static @Nullable DeclineReason findDeclineReason(String code) {
    return switch (code) {
      // Referrals, refusals without a reason, and cancellations by the cardholder.
      case "01", "02", "05", "17", "60", "66", "9G", "R0", "R1", "R3" -> DECLINE_REASON_GENERIC;
      // Card pick-ups and fraud.
      case "04", "07", "34", "35", "36", "37", "59", "63", "67" -> DECLINE_REASON_GENERIC;
      // Unknown, closed and inactive cards and accounts.
      case "14", "15", "39", "42", "44", "46", "52", "53", "56", "72", "76", "77", "78" ->
          DECLINE_REASON_GENERIC;
      // PIN, cryptogram and cardholder verification.
      case "38", "55", "70", "71", "74", "75", "81", "86", "88", "89", "1A", "6P", "Q1" ->
          DECLINE_REASON_GENERIC;
      // Limits.
      case "61", "65", "N4", "N8" -> DECLINE_REASON_GENERIC;
      // Mastercard's groups: life cycle, policy and security. Visa's 82 is a failed card check.
      case "79", "82", "83" -> DECLINE_REASON_GENERIC;
      // Invalid merchant, amount or original.
      case "03", "12", "13", "25", "84", "Z5" -> DECLINE_REASON_INVALID_OPERATION;
      // Transactions that are not permitted.
      case "57", "58", "62", "64", "93", "5C", "B1", "B2", "N3", "N5", "R2" ->
          DECLINE_REASON_INVALID_OPERATION;
      case "06", "92", "Z3" -> DECLINE_REASON_PROCESSING_ERROR;
      case "19" -> DECLINE_REASON_STALE_REQUEST;
      case "33", "54" -> DECLINE_REASON_EXPIRED_CARD;
      case "41" -> DECLINE_REASON_LOST_CARD;
      case "43" -> DECLINE_REASON_STOLEN_CARD;
      case "51" -> DECLINE_REASON_INSUFFICIENT_FUNDS;
      case "N7" -> DECLINE_REASON_INCORRECT_CVC;
      default -> null;
    };
  }

  /** Returns the type of the response to {@code requestType}: 0430 for both 0420 and 0421. */
  public static int getResponseType(int requestType) {
    return requestType / 10 * 10 + 10;
  }
}
