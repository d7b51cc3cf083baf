package dev.lantern.payments.shard;

import java.util.HashMap;
import java.util.Map;

/** A limit in bytes that merchants share. It refuses the merchants that hold the most first. */
final class FairQuota {
  /** A merchant may hold this multiple of the free bytes. */
  private static final int MERCHANT_BYTES_PER_FREE_BYTE = 3;

  /** A merchant may hold this fraction of what is left of the reserve. */
  private static final int RESERVE_SHARE_DIVISOR = 128;

  private final long maxBytes;

  /** Above {@code maxBytes}. A few merchants can fill the quota, but only hundreds the reserve. */
  private final long reserveBytes;

  /** The share of a merchant that is alone. */
  private final long maxMerchantBytes;

  private final Map<Integer, Long> byteCountsByMerchant = new HashMap<>();
  private long usedBytes;

  FairQuota(long maxBytes) {
    this.maxBytes = maxBytes;
    this.reserveBytes = maxBytes / 4;
    this.maxMerchantBytes =
        maxBytes * MERCHANT_BYTES_PER_FREE_BYTE / (MERCHANT_BYTES_PER_FREE_BYTE + 1);
  }

  boolean isEmpty() {
    return byteCountsByMerchant.isEmpty();
  }

  boolean hasCapacityFor(int merchant, long byteCount) {
    long merchantBytes = byteCountsByMerchant.getOrDefault(merchant, 0L);
    long freeBytes = maxBytes - usedBytes;
    return merchantBytes < MERCHANT_BYTES_PER_FREE_BYTE * freeBytes
        || merchantBytes + byteCount <= (freeBytes + reserveBytes) / RESERVE_SHARE_DIVISOR;
  }

  /** The same, but a merchant that holds nothing may take any size from half of the reserve. */
  boolean hasCapacityForAnySize(int merchant, long byteCount) {
    return hasCapacityFor(merchant, byteCount)
        || (!byteCountsByMerchant.containsKey(merchant) && usedBytes < maxBytes + reserveBytes / 2);
  }

  /** Adds {@code byteCount} to the bytes of {@code merchant}. A negative count releases bytes. */
  void addBytes(int merchant, long byteCount) {
    long previousBytes = byteCountsByMerchant.getOrDefault(merchant, 0L);
    long bytes = previousBytes + byteCount;
    byteCountsByMerchant.compute(merchant, (_, _) -> bytes == 0 ? null : bytes);
    // Operations that were in flight can exceed a share. That excess costs other merchants nothing.
    usedBytes += Math.min(bytes, maxMerchantBytes) - Math.min(previousBytes, maxMerchantBytes);
  }
}
