package dev.lantern.payments.account;

/** A change of one account that waits in the queue of {@link MerchantAccounts}. */
interface AccountUpdate {
  int merchant();

  void applyTo(MerchantAccount account);
}
