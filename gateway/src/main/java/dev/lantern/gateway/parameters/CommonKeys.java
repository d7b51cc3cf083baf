package dev.lantern.gateway.parameters;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The interned strings of the keys that most payments have. They cost no allocation, have a cached
 * hash code, and equal the validators' constants by identity. Any other key works too.
 *
 * <p>The set is fixed because a cache of received keys could retain a misplaced card number.
 */
final class CommonKeys {
  private static final String[] KEYS = {
    "amount",
    "capture_method",
    "card",
    "confirm",
    "currency",
    "cvc",
    "description",
    "exp_month",
    "exp_year",
    "metadata",
    "number",
    "payment_method",
    "payment_method_data",
    "type"
  };

  @SuppressWarnings("ArrayRecordComponent") // Entries are never compared.
  private record Entry(String key, byte[] bytes) {}

  private static final Entry[][] ENTRIES_BY_LENGTH =
      IntStream.rangeClosed(0, Stream.of(KEYS).mapToInt(String::length).max().orElseThrow())
          .mapToObj(CommonKeys::createEntries)
          .toArray(Entry[][]::new);

  private CommonKeys() {}

  /**
   * Returns the key that {@code bytes} spell from {@code start} to {@code end}, if it is common.
   */
  static @Nullable String findKey(byte[] bytes, int start, int end) {
    int length = end - start;
    if (length < ENTRIES_BY_LENGTH.length) {
      for (Entry entry : ENTRIES_BY_LENGTH[length]) {
        if (entry.bytes()[0] == bytes[start]
            && Arrays.equals(entry.bytes(), 0, length, bytes, start, end)) {
          return entry.key();
        }
      }
    }
    return null;
  }

  private static Entry[] createEntries(int length) {
    return Stream.of(KEYS)
        .filter(key -> key.length() == length)
        .map(key -> new Entry(key, key.getBytes(StandardCharsets.US_ASCII)))
        .toArray(Entry[]::new);
  }
}
