package dev.lantern.payments.account;

/** Funds in one currency that one batch brings in. */
public record FundsSource(String currency, String acquirer, long batchId) {
  /** Returns the source that stands for all settled batches. */
  static FundsSource ofAvailableFunds(String currency) {
    return new FundsSource(currency, "", 0);
  }

  public boolean isAvailable() {
    return acquirer.isEmpty();
  }
}
