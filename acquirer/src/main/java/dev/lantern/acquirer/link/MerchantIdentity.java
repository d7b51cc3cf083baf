package dev.lantern.acquirer.link;

import dev.lantern.payments.acquirer.proto.AcquirerAccount;
import dev.lantern.payments.acquirer.proto.AuthorizeCall;
import dev.lantern.payments.acquirer.proto.CardAcceptor;
import dev.lantern.payments.acquirer.proto.StoredCredential;

/** A merchant as one acquirer knows it. {@code account} is empty if it has none there. */
public record MerchantIdentity(CardAcceptor acceptor, AcquirerAccount account) {
  public static final String DEFAULT_ENTRY_MODE = "ecommerce";

  /** Returns the payment's own statement descriptor, or else the merchant's. */
  public String selectDescriptor(AuthorizeCall call) {
    return call.getStatementDescriptor().isEmpty()
        ? acceptor.getDescriptorText()
        : call.getStatementDescriptor();
  }

  /** Returns {@code ecommerce}, {@code mail_order} or {@code stored}. */
  public String getEntryMode(AuthorizeCall call) {
    if (call.hasStoredCredential()
        && call.getStoredCredential().getUsage() != StoredCredential.Usage.FIRST) {
      return "stored";
    }
    return acceptor.getEntryMode() == CardAcceptor.EntryMode.MAIL_ORDER
        ? "mail_order"
        : DEFAULT_ENTRY_MODE;
  }
}
