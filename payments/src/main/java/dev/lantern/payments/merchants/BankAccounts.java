package dev.lantern.payments.merchants;

import dev.lantern.payments.merchants.proto.BillingChange;
import dev.lantern.payments.merchants.proto.MerchantBilling;
import dev.lantern.payments.merchants.proto.MerchantRecord;
import dev.lantern.payments.proto.BankAccount;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Lists of bank accounts, which have at most one for each currency and one for all others. */
public final class BankAccounts {
  private BankAccounts() {}

  public static @Nullable BankAccount findAccount(List<BankAccount> accounts, String currency) {
    BankAccount defaultAccount = null;
    for (BankAccount account : accounts) {
      if (account.getCurrency().equals(currency)) {
        return account;
      }
      if (account.getCurrency().isEmpty()) {
        defaultAccount = account;
      }
    }
    return defaultAccount;
  }

  /** Returns a sandbox account, with Stripe's test routing number. */
  public static BankAccount createTestAccount(int number, String holderName) {
    return BankAccount.newBuilder()
        .setHolderName(holderName)
        .setRoutingNumber("110000000")
        .setAccountNumber(Long.toString(1_000_000_000L + number))
        .build();
  }

  /**
   * Each change replaces the account of its currency, or removes it if it has no number. An account
   * that is set again unchanged keeps its returned payout, since imports are repeated.
   */
  static List<BankAccount> applyChanges(List<BankAccount> accounts, List<BankAccount> changes) {
    Map<String, BankAccount> accountsByCurrency = new TreeMap<>();
    accounts.forEach(account -> accountsByCurrency.put(account.getCurrency(), account));
    changes.forEach(account ->
        accountsByCurrency.merge(
            account.getCurrency(),
            account,
            (old, _) ->
                old.toBuilder().clearReturnedPayoutId().build().equals(account) ? old : account));
    return accountsByCurrency.values().stream()
        .filter(account -> !account.getIban().isEmpty() || !account.getAccountNumber().isEmpty())
        .toList();
  }

  static MerchantRecord applyChange(MerchantRecord merchant, BillingChange change) {
    MerchantBilling old = merchant.getBilling();
    return merchant.toBuilder()
        .setBilling(
            MerchantBilling.newBuilder()
                .setFeePlan(change.hasFeePlan() ? change.getFeePlan() : old.getFeePlan())
                .addAllBankAccounts(
                    applyChanges(old.getBankAccountsList(), change.getBankAccountsList()).stream()
                        .map(account -> recordReturn(account, change.getReturnedAccount()))
                        .toList()))
        .build();
  }

  private static BankAccount recordReturn(BankAccount account, BankAccount returned) {
    return account.getIban().equals(returned.getIban())
            && account.getRoutingNumber().equals(returned.getRoutingNumber())
            && account.getAccountNumber().equals(returned.getAccountNumber())
        ? account.toBuilder().setReturnedPayoutId(returned.getReturnedPayoutId()).build()
        : account;
  }
}
