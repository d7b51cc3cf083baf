package dev.lantern.payments.account;

import dev.lantern.payments.proto.Listing;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * A view of the one array that holds an account in memory: the merchant number, the boundaries of
 * the sections, and the sections without gaps. The funds are first, then a tail for each listing.
 *
 * <p>A payment usually finds its account outside the CPU cache, and the collector would trace every
 * object of every account, so an account has no references (journal/replica-cost.md).
 */
final class AccountBuffer {
  static final int FUNDS_SECTION = 0;
  static final int FIRST_TAIL_SECTION = 1;

  /**
   * The listings up to REFUND_FAILED, and PAYMENT_CREATED. The others are {@link SubsetListings}.
   */
  static final int SECTION_COUNT = FIRST_TAIL_SECTION + Listing.REFUND_FAILED_VALUE + 2;

  private static final int BOUNDARIES_OFFSET = Integer.BYTES;
  private static final int HEADER_BYTES = BOUNDARIES_OFFSET + (SECTION_COUNT + 1) * Integer.BYTES;
  private static final int INITIAL_CAPACITY = 192;
  private static final int CACHE_LINE_BYTES = 64;
  private static final VarHandle INTS =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.nativeOrder());
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

  private final byte[][] slots;
  private final int slot;
  private byte[] bytes;

  /** Views the array in {@code slots[slot]}, and replaces it there when it grows. */
  AccountBuffer(byte[][] slots, int slot) {
    this.slots = slots;
    this.slot = slot;
    this.bytes = slots[slot];
  }

  /** Returns the array of an account whose sections are empty. */
  static byte[] createArray(int merchant) {
    byte[] bytes = new byte[INITIAL_CAPACITY];
    INTS.set(bytes, 0, merchant);
    for (int section = 0; section <= SECTION_COUNT; section++) {
      INTS.set(bytes, getBoundaryOffset(section), HEADER_BYTES);
    }
    return bytes;
  }

  static int readMerchant(byte[] bytes) {
    return (int) INTS.get(bytes, 0);
  }

  /** Loads one byte of each cache line in use, and returns their sum. */
  static int prefetchArray(byte[] bytes) {
    int endOffset = (int) INTS.get(bytes, getBoundaryOffset(SECTION_COUNT));
    int sum = bytes[endOffset - 1];
    for (int offset = CACHE_LINE_BYTES; offset < endOffset; offset += CACHE_LINE_BYTES) {
      sum += bytes[offset];
    }
    return sum;
  }

  /** Returns the array, which is valid until the next {@link #insertBytes}. */
  byte[] getArray() {
    return bytes;
  }

  int getStart(int section) {
    return getInt(getBoundaryOffset(section));
  }

  int getEnd(int section) {
    return getStart(section + 1);
  }

  int getInt(int offset) {
    return (int) INTS.get(bytes, offset);
  }

  void putInt(int offset, int value) {
    INTS.set(bytes, offset, value);
  }

  long getLong(int offset) {
    return (long) LONGS.get(bytes, offset);
  }

  void putLong(int offset, long value) {
    LONGS.set(bytes, offset, value);
  }

  /**
   * Adds {@code length} undefined bytes to the end of {@code section}, and returns their offset.
   */
  int insertBytes(int section, int length) {
    int requiredCapacity = getStart(SECTION_COUNT) + length;
    if (requiredCapacity > bytes.length) {
      bytes = Arrays.copyOf(bytes, requiredCapacity + requiredCapacity / 2);
      slots[slot] = bytes;
    }
    int offset = getEnd(section);
    moveSuffix(section, offset, length);
    return offset;
  }

  /** Removes {@code length} bytes of {@code section}, from {@code offset}. */
  void removeBytes(int section, int offset, int length) {
    moveSuffix(section, offset + length, -length);
  }

  /** Moves everything from {@code offset}, which is within or at the end of {@code section}. */
  private void moveSuffix(int section, int offset, int distance) {
    System.arraycopy(bytes, offset, bytes, offset + distance, getStart(SECTION_COUNT) - offset);
    for (int next = section + 1; next <= SECTION_COUNT; next++) {
      putInt(getBoundaryOffset(next), getStart(next) + distance);
    }
  }

  private static int getBoundaryOffset(int section) {
    return BOUNDARIES_OFFSET + section * Integer.BYTES;
  }
}
