package dev.lantern.payments.ledger;

import dev.lantern.payments.proto.AcquirerBalances;

/**
 * The accounts of one acquirer in one currency. Payouts and adjustments have the empty acquirer
 * name. Debits are positive.
 */
@SuppressWarnings("EnumOrdinal")
final class Book {
  enum Account {
    RECEIVABLE,
    CASH,
    ACQUIRER_FEES,
    MERCHANT_PAYABLE,
    MERCHANT_FEES,
    ADJUSTMENTS
  }

  private final String acquirer;
  private final String currency;
  private final long[] balances;

  Book(AcquirerBalances stored) {
    this.acquirer = stored.getAcquirer();
    this.currency = stored.getCurrency();
    this.balances =
        new long[] {
          stored.getReceivable(),
          stored.getCash(),
          stored.getFees(),
          stored.getMerchantPayable(),
          stored.getMerchantFees(),
          stored.getAdjustments()
        };
  }

  void postTransfer(Account debit, Account credit, long amount) {
    balances[debit.ordinal()] = Math.addExact(balances[debit.ordinal()], amount);
    balances[credit.ordinal()] = Math.subtractExact(balances[credit.ordinal()], amount);
  }

  AcquirerBalances toBalances() {
    return AcquirerBalances.newBuilder()
        .setAcquirer(acquirer)
        .setCurrency(currency)
        .setReceivable(balances[Account.RECEIVABLE.ordinal()])
        .setCash(balances[Account.CASH.ordinal()])
        .setFees(balances[Account.ACQUIRER_FEES.ordinal()])
        .setMerchantPayable(balances[Account.MERCHANT_PAYABLE.ordinal()])
        .setMerchantFees(balances[Account.MERCHANT_FEES.ordinal()])
        .setAdjustments(balances[Account.ADJUSTMENTS.ordinal()])
        .build();
  }
}
