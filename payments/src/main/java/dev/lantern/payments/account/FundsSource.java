package dev.lantern.payments.account;

import dev.lantern.payments.proto.StoredAccount;

/** Funds in one currency that one batch brings in or, without an acquirer, that are available. */
public record FundsSource(String currency, String acquirer, long batchId) {
  static FundsSource fromStoredFunds(StoredAccount.Funds funds) {
    return new FundsSource(funds.getCurrency(), funds.getAcquirer(), funds.getBatchId());
  }

  public boolean isAvailable() {
    return acquirer.isEmpty();
  }
}
