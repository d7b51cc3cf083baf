package dev.lantern.sandbox.acquirer;

import dev.lantern.payments.acquirer.proto.AuthorizeCall;
import dev.lantern.payments.acquirer.proto.StoredCredential;
import dev.lantern.payments.acquirer.proto.StoredCredential.Usage;
import org.jspecify.annotations.Nullable;

/**
 * What a simulator records of an authorization's stored-credential and 3-D Secure data.
 *
 * @param usage null unless the card is being stored, or has been
 */
public record CardUse(
    @Nullable Usage usage, boolean hasNetworkTransactionId, boolean isAuthenticated) {
  private static final int USAGE_MASK = 3;
  private static final int NETWORK_ID_BIT = 4;
  private static final int AUTHENTICATION_BIT = 8;

  static CardUse ofCall(AuthorizeCall call) {
    StoredCredential credential = call.getStoredCredential();
    return new CardUse(
        call.hasStoredCredential() ? Usage.forNumber(credential.getUsageValue()) : null,
        !credential.getNetworkTransactionId().isEmpty(),
        call.hasThreeDSecure());
  }

  static CardUse ofBits(int bits) {
    return new CardUse(
        Usage.forNumber((bits & USAGE_MASK) - 1),
        (bits & NETWORK_ID_BIT) != 0,
        (bits & AUTHENTICATION_BIT) != 0);
  }

  /** Returns four bits, which are part of the record file's format. */
  int toBits() {
    return (usage == null ? 0 : usage.getNumber() + 1)
        | (hasNetworkTransactionId ? NETWORK_ID_BIT : 0)
        | (isAuthenticated ? AUTHENTICATION_BIT : 0);
  }
}
