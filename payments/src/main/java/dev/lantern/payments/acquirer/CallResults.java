package dev.lantern.payments.acquirer;

import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import dev.lantern.payments.acquirer.proto.TransactionKind;
import java.util.regex.Pattern;

/** Classifies the results that any acquirer call can have. */
public final class CallResults {
  private static final Pattern RESPONSE_CODE = Pattern.compile("[0-9A-Z]{1,4}");
  private static final Pattern ADVICE_CODE = Pattern.compile("[0-9]{2}");
  private static final Pattern NETWORK_TRANSACTION_ID = Pattern.compile("[ -~]{1,64}");

  private CallResults() {}

  /** Returns an empty string for a malformed code, which must not put its decline in doubt. */
  public static String filterResponseCode(String code) {
    return filterText(code, RESPONSE_CODE);
  }

  /** Like {@link #filterResponseCode}, for Mastercard's merchant advice code. */
  public static String filterAdviceCode(String code) {
    return filterText(code, ADVICE_CODE);
  }

  /** Like {@link #filterResponseCode}, for the card network's id of an approval. */
  public static String filterNetworkTransactionId(String id) {
    return filterText(id, NETWORK_TRANSACTION_ID);
  }

  /**
   * Returns whether {@code result} approves less than {@code requestedAmount}. After a restore, an
   * open authorization can be listed with the amount of its lost capture, which does not count.
   */
  public static boolean isPartialApproval(AcquirerResult result, long requestedAmount) {
    return result.getStatus() == Status.APPROVED
        && result.getTransactionsList().stream()
            .anyMatch(listed ->
                listed.getTransactionId() == result.getTransactionId()
                    && listed.getKind() != TransactionKind.TRANSACTION_KIND_CAPTURE
                    && listed.getAmount() < requestedAmount);
  }

  /** Returns whether the call had no effect, for a reason that is unrelated to its content. */
  public static boolean isPostponed(Status status) {
    return status == Status.NOT_SENT
        || status == Status.RATE_LIMITED
        || status == Status.NOT_PROCESSED;
  }

  private static String filterText(String text, Pattern pattern) {
    return !text.isEmpty() && pattern.matcher(text).matches() ? text : "";
  }
}
