package dev.lantern.acquirer.link;

import com.google.protobuf.ByteString;
import dev.lantern.payments.acquirer.proto.AcquirerAccount;
import dev.lantern.payments.acquirer.proto.CardAcceptor;
import java.util.function.Function;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;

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

  public MerchantIdentity getMerchant(int number) {
    CardAcceptor acceptor =
        number == 0 ? CardAcceptor.getDefaultInstance() : acceptors.apply(number);
    for (int index = 0; index < acceptor.getAccountsCount(); index++) {
      if (acceptor.getAccounts(index).getAcquirer().equals(acquirer)) {
        return new MerchantIdentity(acceptor, acceptor.getAccounts(index));
      }
    }
    return new MerchantIdentity(acceptor, AcquirerAccount.getDefaultInstance());
  }
}
