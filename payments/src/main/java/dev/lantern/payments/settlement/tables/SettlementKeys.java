package dev.lantern.payments.settlement.tables;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.lantern.payments.settlement.proto.ExceptionKey;
import dev.lantern.payments.shard.ShardState;
import java.nio.ByteBuffer;

/** Settlement's keys in a shard's general table: prefix, acquirer, a zero byte, then numbers. */
public final class SettlementKeys {
  private static final byte BATCH_PREFIX = ShardState.FIRST_SETTLEMENT_KEY_PREFIX;
  private static final byte EXCEPTION_PREFIX = BATCH_PREFIX + 1;
  private static final byte ADJUSTMENT_PREFIX = BATCH_PREFIX + 2;
  private static final byte PENDING_REFUND_PREFIX = BATCH_PREFIX + 3;
  private static final byte PAID_REFUND_PREFIX = BATCH_PREFIX + 4;
  private static final byte PENDING_ADOPTION_PREFIX = BATCH_PREFIX + 0x11;

  private SettlementKeys() {}

  /** These keys are ordered by reference, and their values are {@link ExceptionKey}s. */
  static byte[] createPendingAdoptionKey(long reference, long transactionId) {
    return createKey(PENDING_ADOPTION_PREFIX, "", reference, transactionId);
  }

  static byte[] createBatchKey(String acquirer, long batchId) {
    return createKey(BATCH_PREFIX, acquirer, batchId);
  }

  public static byte[] createExceptionKey(ExceptionKey key) {
    return createKey(EXCEPTION_PREFIX, key.getAcquirer(), key.getSubject(), key.getKindValue());
  }

  static byte[] createAdjustmentKey(String acquirer, long batchId, long sequence) {
    return createKey(ADJUSTMENT_PREFIX, acquirer, batchId, sequence);
  }

  static byte[] createPendingRefundKey(ExceptionKey key) {
    return createKey(
        PENDING_REFUND_PREFIX, key.getAcquirer(), key.getSubject(), key.getKindValue());
  }

  static byte[] getFirstPendingRefundKey(String acquirer) {
    return createKey(PENDING_REFUND_PREFIX, acquirer);
  }

  static byte[] getEndPendingRefundKey(String acquirer) {
    return createKey(PENDING_REFUND_PREFIX, acquirer, -1, -1);
  }

  static byte[] createPaidRefundKey(long reference) {
    return createKey(PAID_REFUND_PREFIX, "", reference);
  }

  static byte[] getFirstExceptionKey() {
    return new byte[] {EXCEPTION_PREFIX};
  }

  static byte[] getEndExceptionKey() {
    return new byte[] {EXCEPTION_PREFIX + 1};
  }

  private static byte[] createKey(byte prefix, String acquirer, long... numbers) {
    byte[] name = acquirer.getBytes(UTF_8);
    ByteBuffer key = ByteBuffer.allocate(name.length + 2 + numbers.length * Long.BYTES);
    key.put(prefix).put(name).put((byte) 0);
    for (long number : numbers) {
      key.putLong(number);
    }
    return key.array();
  }
}
