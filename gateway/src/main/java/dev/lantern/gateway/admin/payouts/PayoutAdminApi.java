package dev.lantern.gateway.admin.payouts;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import dev.lantern.common.config.ConfigurationChecks;
import dev.lantern.common.money.Currencies;
import dev.lantern.common.runtime.MessageTypes;
import dev.lantern.payments.proto.FeePlan;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The paths and JSON bodies of the routes. Amounts are decimal strings in major units. */
public final class PayoutAdminApi {
  public static final String BILLING_PATH = "/v1/billing";
  public static final String ADJUSTMENTS_PATH = "/v1/adjustments";
  public static final String BALANCES_PATH = "/v1/balances";
  public static final String STATEMENT_PATH = "/v1/statement";
  public static final String TRIAL_BALANCE_PATH = "/v1/trial_balance";
  public static final String RETURNS_PATH = "/v1/payouts/returns";
  public static final String STATE_PATH = "/v1/payouts/state";
  public static final String RUNS_PATH = "/v1/payouts/runs";
  public static final String REPLAY_PATH = "/v1/payouts/replay";
  public static final String PUBLICATIONS_PATH = "/v1/payouts/publications";
  public static final String REVIEW_PATH = "/v1/payouts/review";

  private PayoutAdminApi() {}

  /** A fee plan. {@code fixedAmounts} is by currency. */
  public record Plan(String name, String percent, Map<String, String> fixedAmounts) {
    static Plan fromMessage(FeePlan plan) {
      Map<String, String> amounts = new TreeMap<>();
      plan.getFixedAmountsMap()
          .forEach((code, amount) -> amounts.put(code, Currencies.formatMajorUnits(amount, code)));
      return new Plan(plan.getName(), MoneyInput.formatRate(plan.getRate()), amounts);
    }

    FeePlan toMessage() {
      ConfigurationChecks.requireName("The plan's name", name);
      FeePlan.Builder plan =
          FeePlan.newBuilder().setName(name).setRate(MoneyInput.parseRate(percent));
      new TreeMap<>(Objects.requireNonNullElse(fixedAmounts, Map.of()))
          .forEach((code, text) -> {
            String currency = MoneyInput.parseCurrency(code);
            long amount = MoneyInput.parseAmount(text, currency);
            ConfigurationChecks.require(amount >= 0, "A fixed fee must not be negative");
            plan.putFixedAmounts(currency, amount);
          });
      return plan.build();
    }
  }

  /**
   * A merchant's plan and accounts. In a change, null and an empty list keep what is stored.
   *
   * @param returnedPayouts the payouts whose accounts no run pays to. A change ignores them
   */
  public record Billing(
      String id,
      @Nullable String feePlan,
      List<BankDetails> bankAccounts,
      @JsonInclude(JsonInclude.Include.NON_EMPTY) List<String> returnedPayouts) {
    public Billing {
      bankAccounts = List.copyOf(Objects.requireNonNullElse(bankAccounts, List.of()));
      returnedPayouts = List.copyOf(Objects.requireNonNullElse(returnedPayouts, List.of()));
    }

    public Billing(String id, @Nullable String feePlan, List<BankDetails> bankAccounts) {
      this(id, feePlan, bankAccounts, List.of());
    }
  }

  /** Applies all of its parts, with at most 1,000 merchants, or none. */
  public record BillingRequest(
      String operationId,
      @Nullable Plan plan,
      @Nullable BankDetails debtorAccount,
      @Nullable List<Billing> merchants) {}

  /** The plans, and the operator's accounts from which payouts are made. */
  public record BillingSettings(List<Plan> plans, List<BankDetails> debtorAccounts) {}

  /** Credits a merchant, or debits it if {@code amount} is negative, once for each {@code key}. */
  public record AdjustmentRequest(
      String merchant, String key, String currency, String amount, String reason) {}

  /** Books back the {@code payout} that the bank has returned. */
  public record ReturnRequest(String payout, String reason) {}

  /** The balance transaction of an adjustment or a return. */
  public record PostingView(
      String id, String merchant, String currency, String amount, String reason) {}

  /** A message of payout_requests.proto, for the steps that only {@code lantern payout} takes. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  public record EncodedMessage(byte[] bytes) {
    public static EncodedMessage fromMessage(Message message) {
      return new EncodedMessage(message.toByteArray());
    }

    public <M extends Message> M parseMessage(M prototype) {
      return MessageTypes.parseMessage(prototype, ByteString.copyFrom(bytes));
    }
  }

  /** States that the file of a run has appeared in the output directory. */
  public record PublicationRequest(int runId) {}

  /** Confirms that the runs which a recovery lost have been entered again. */
  public record ReviewRequest(long recoveryId) {}
}
