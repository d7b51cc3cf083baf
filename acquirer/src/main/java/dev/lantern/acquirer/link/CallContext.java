package dev.lantern.acquirer.link;

import com.google.protobuf.ByteString;
import dev.lantern.payments.acquirer.proto.AcquirerAccount;
import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.CardAcceptor;
import java.util.List;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * What a link needs to encode a call to {@code acquirer}, besides the call itself.
 *
 * @param acceptors by merchant number; an empty one for an unknown merchant
 * @param cardDecryptor recovers the card number that some acquirers require in a reversal
 * @param wallClock in Unix milliseconds
 */
public record CallContext(
    String acquirer,
    IntFunction<CardAcceptor> acceptors,
    Function<ByteString, String> cardDecryptor,
    LongSupplier wallClock) {

  /** Returns a context without merchants and cards, whose clock shows {@code nowMs}. */
  public static CallContext createDetached(long nowMs) {
    return new CallContext(
        "", _ -> CardAcceptor.getDefaultInstance(), ByteString::toStringUtf8, () -> nowMs);
  }

  /** Returns the identity with which the payment that {@code call} is about was sent. */
  public MerchantIdentity getMerchant(AcquirerCall call) {
    return getMerchant(call.getMerchant(), call.getAccountRevision());
  }

  /**
   * Returns a merchant's identity at {@code accountRevision}, or its current one for 0.
   *
   * @throws IllegalArgumentException if that revision had ids, and this node knows no profile
   */
  public MerchantIdentity getMerchant(int number, int accountRevision) {
    CardAcceptor acceptor =
        number == 0 ? CardAcceptor.getDefaultInstance() : acceptors.apply(number);
    if (accountRevision > 1 && acceptor.getAccountChangeCount() == 0) {
      throw new IllegalArgumentException(
          "the profile of merchant=%d is not loaded yet, or a restore lost it: import it again"
              .formatted(number));
    }
    int revision = accountRevision == 0 ? Integer.MAX_VALUE : accountRevision;
    AcquirerAccount account = findAccount(acceptor.getAccountsList(), revision);
    if (account == null) {
      account = findAccount(acceptor.getFormerAccountsList(), revision);
    }
    return new MerchantIdentity(
        acceptor, account == null ? AcquirerAccount.getDefaultInstance() : account);
  }

  private @Nullable AcquirerAccount findAccount(List<AcquirerAccount> accounts, int revision) {
    for (int index = 0; index < accounts.size(); index++) {
      AcquirerAccount account = accounts.get(index);
      if (account.getAcquirer().equals(acquirer)
          && revision >= account.getFirstRevision()
          && (account.getEndRevision() == 0 || revision < account.getEndRevision())) {
        return account;
      }
    }
    return null;
  }
}
