package dev.lantern.payments.acquirer;

/**
 * What decides the acquirers for which a payment is eligible.
 *
 * @param currency empty for a verification, which any currency rule admits
 * @param brand as the merchant API spells it
 */
public record PaymentTraits(Kind kind, int merchant, String currency, String brand) {
  /** The message that the acquirer must support. */
  public enum Kind {
    SALE,
    AUTHORIZATION,
    VERIFICATION
  }
}
