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
    return accountsByCurrency.values().stream().filter(BankAccounts::hasNumber).toList();
  }

  /** Without returned_accounts, which format 5 introduces, the result is that of release 0.4.0. */
  static MerchantRecord applyChange(MerchantRecord merchant, BillingChange change) {
    MerchantBilling old = merchant.getBilling();
    List<BankAccount> accounts =
        applyChanges(old.getBankAccountsList(), change.getBankAccountsList());
    MerchantBilling.Builder billing =
        MerchantBilling.newBuilder()
            .setFeePlan(change.hasFeePlan() ? change.getFeePlan() : old.getFeePlan());
    for (BankAccount returned : old.getReturnedAccountsList()) {
      boolean isRemoved =
          isRemovedBy(change, old, returned) && !containsNumbers(accounts, returned);
      if (!isRemoved && !hasSameNumbers(returned, change.getReturnedAccount())) {
        billing.addReturnedAccounts(returned);
      }
    }
    if (change.getRetainsReturnedAccount()) {
      billing.addReturnedAccounts(change.getReturnedAccount());
    }
    for (BankAccount account : accounts) {
      billing.addBankAccounts(
          recordReturns(
              recordReturns(account, List.of(change.getReturnedAccount())),
              billing.getReturnedAccountsList()));
    }
    return merchant.toBuilder().setBilling(billing).build();
  }

  /** Gives {@code account} the payout id of the entry of {@code returned} that has its numbers. */
  public static BankAccount recordReturns(BankAccount account, List<BankAccount> returned) {
    for (BankAccount entry : returned) {
      if (hasSameNumbers(account, entry)) {
        return account.toBuilder().setReturnedPayoutId(entry.getReturnedPayoutId()).build();
      }
    }
    return account;
  }

  private static boolean isRemovedBy(
      BillingChange change, MerchantBilling old, BankAccount account) {
    return change.getBankAccountsList().stream()
        .filter(entry -> !hasNumber(entry))
        .flatMap(removal ->
            old.getBankAccountsList().stream()
                .filter(entry -> entry.getCurrency().equals(removal.getCurrency())))
        .anyMatch(entry -> hasSameNumbers(entry, account));
  }

  private static boolean containsNumbers(List<BankAccount> accounts, BankAccount account) {
    return accounts.stream().anyMatch(entry -> hasSameNumbers(entry, account));
  }

  private static boolean hasNumber(BankAccount account) {
    return !account.getIban().isEmpty() || !account.getAccountNumber().isEmpty();
  }

  private static boolean hasSameNumbers(BankAccount first, BankAccount second) {
    return first.getIban().equals(second.getIban())
        && first.getRoutingNumber().equals(second.getRoutingNumber())
        && first.getAccountNumber().equals(second.getAccountNumber());
  }
}
