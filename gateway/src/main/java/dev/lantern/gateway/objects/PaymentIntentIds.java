package dev.lantern.gateway.objects;

import com.google.protobuf.ByteString;
import dev.lantern.gateway.proto.ObjectDetails;
import dev.lantern.payments.operation.Revisions;
import dev.lantern.payments.proto.Operation;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.HexFormat;

/** A PaymentIntent's id, which is that of its root, and its {@code client_secret}. */
public final class PaymentIntentIds {
  private static final int SECRET_BYTES = 16;

  private PaymentIntentIds() {}

  /** Returns the id of the PaymentIntent that {@code content} is the root or a revision of. */
  public static String formatId(Operation content) {
    return ObjectType.PAYMENT_INTENT.formatId(Revisions.getRootReference(content));
  }

  public static ByteString generateSecret(SecureRandom random) {
    byte[] secret = new byte[SECRET_BYTES];
    random.nextBytes(secret);
    return ByteString.copyFrom(secret);
  }

  /** Returns an empty string for a PaymentIntent that was confirmed when it was created. */
  public static String formatClientSecret(Operation content, ObjectDetails details) {
    ByteString secret = details.getCheckout().getSecret();
    return secret.isEmpty()
        ? ""
        : formatId(content) + "_secret_" + HexFormat.of().formatHex(secret.toByteArray());
  }

  /** Compares in constant time {@code clientSecret} and that of {@code content}, if it has one. */
  public static boolean matchesClientSecret(Operation content, String clientSecret) {
    String expected = formatClientSecret(content, ObjectFields.parseDetails(content.getDetails()));
    return !expected.isEmpty()
        && MessageDigest.isEqual(
            clientSecret.getBytes(StandardCharsets.UTF_8),
            expected.getBytes(StandardCharsets.UTF_8));
  }
}
