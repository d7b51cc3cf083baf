package dev.lantern.gateway.objects;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lantern.gateway.proto.PaymentMethodDetails;
import dev.lantern.payments.proto.Operation;
import java.math.BigInteger;
import java.security.MessageDigest;
import java.security.SecureRandom;

/**
 * A payment method's id is its operation's id, which locates it and is predictable. A stored one
 * can pay, and shops accept its id from shoppers, so a secret of 128 bits follows.
 */
public final class PaymentMethodIds {
  private static final int SECRET_BITS = 128;

  /** The base-36 digits of the largest secret. */
  private static final int SECRET_LENGTH = 25;

  private PaymentMethodIds() {}

  public static String generateSecret(SecureRandom random) {
    String digits = new BigInteger(SECRET_BITS, random).toString(Character.MAX_RADIX);
    return "0".repeat(SECRET_LENGTH - digits.length()) + digits;
  }

  /** Compares in constant time {@code id} and that of the located {@code method}. */
  public static boolean matchesId(PaymentMethodDetails method, String id) {
    return MessageDigest.isEqual(id.getBytes(UTF_8), formatId(method).getBytes(UTF_8));
  }

  /** Gives the {@code method} that {@code operation} stored or paid with its reference and time. */
  public static PaymentMethodDetails.Builder locateMethod(
      Operation operation, PaymentMethodDetails method) {
    return method.getStoredReference() != 0
        ? method.toBuilder()
        : method.toBuilder()
            .setStoredReference(operation.getReference())
            .setStoredAtMs(operation.getCreatedAtMs());
  }

  /** Returns the id of a located {@code method}. */
  public static String formatId(PaymentMethodDetails method) {
    return formatId(Operation.getDefaultInstance(), method);
  }

  /** Returns the id of the {@code method} that {@code operation} stored or paid with. */
  static String formatId(Operation operation, PaymentMethodDetails method) {
    long reference =
        method.getStoredReference() == 0 ? operation.getReference() : method.getStoredReference();
    return ObjectType.PAYMENT_METHOD.formatId(reference).concat(method.getIdSecret());
  }
}
