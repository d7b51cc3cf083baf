package dev.lantern.gateway.webhook;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.lantern.payments.webhook.proto.WebhookEndpoint;
import java.security.GeneralSecurityException;
import java.util.HexFormat;
import javax.crypto.Mac;
import javax.crypto.SecretKey;
import javax.crypto.spec.SecretKeySpec;

/** Endpoints' secrets and Stripe's signature scheme. Safe to use from any thread. */
public final class WebhookSigner {
  private static final String ALGORITHM = "HmacSHA256";

  private final SecretKey rootKey;

  /** Secrets are derived from {@code rootKey}, so no journal, database or backup holds one. */
  public WebhookSigner(SecretKey rootKey) {
    this.rootKey = rootKey;
  }

  public String deriveSecret(WebhookEndpoint endpoint) {
    return "whsec_" + computeMac(rootKey, endpoint.getSecretSeed().toByteArray());
  }

  /** Returns the value of the {@code Stripe-Signature} header. */
  String signBody(WebhookEndpoint endpoint, byte[] body, long unixSeconds) {
    SecretKey key = new SecretKeySpec(deriveSecret(endpoint).getBytes(US_ASCII), ALGORITHM);
    return "t="
        + unixSeconds
        + ",v1="
        + computeMac(key, (unixSeconds + ".").getBytes(US_ASCII), body);
  }

  private static String computeMac(SecretKey key, byte[]... parts) {
    try {
      Mac mac = Mac.getInstance(ALGORITHM);
      mac.init(key);
      for (byte[] part : parts) {
        mac.update(part);
      }
      return HexFormat.of().formatHex(mac.doFinal());
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("Cannot compute " + ALGORITHM, e);
    }
  }
}
