package dev.lantern.payments.operation;

import dev.lantern.payments.acquirer.proto.AuthorizeCall;
import dev.lantern.payments.acquirer.proto.StoredCredential;
import dev.lantern.payments.proto.Operation;
import java.time.Duration;

/** The time for which the card networks keep an online authorization valid. */
public final class AuthorizationLifetimes {
  /** Within the rule of every network, unless the next constant applies. */
  public static final long STANDARD_MS = Duration.ofDays(7).toMillis();

  /** Visa allows a merchant-initiated transaction five days, which include its clearing. */
  private static final long VISA_MERCHANT_INITIATED_MS =
      Duration.ofDays(4).plusHours(18).toMillis();

  private AuthorizationLifetimes() {}

  public static long selectLifetimeMs(AuthorizeCall call) {
    return call.getCardBrand().equals("visa")
            && call.getStoredCredential().getUsage() == StoredCredential.Usage.MERCHANT_INITIATED
        ? VISA_MERCHANT_INITIATED_MS
        : STANDARD_MS;
  }

  public static long getLifetimeMs(Operation authorization) {
    return authorization.getLifetimeMs() == 0 ? STANDARD_MS : authorization.getLifetimeMs();
  }
}
