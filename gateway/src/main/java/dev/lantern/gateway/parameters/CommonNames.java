package dev.lantern.gateway.parameters;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The parameter names that most payments have, already split into interned keys. Those cost no
 * allocation, have a cached hash code, and equal the validators' constants by identity. Any other
 * name works too.
 *
 * <p>The set is fixed because a cache of received names could retain a misplaced card number.
 */
final class CommonNames {
  private static final List<String> NAMES =
      List.of(
          "amount",
          "amount_to_capture",
          "capture_method",
          "confirm",
          "currency",
          "customer",
          "description",
          "off_session",
          "payment_intent",
          "payment_method",
          "payment_method_data[type]",
          "payment_method_data[card][cvc]",
          "payment_method_data[card][exp_month]",
          "payment_method_data[card][exp_year]",
          "payment_method_data[card][number]");

  @SuppressWarnings("ArrayRecordComponent") // Entries are never compared.
  private record Entry(byte[] encodedName, String[] keys) {}

  private static final Entry[][] ENTRIES_BY_LENGTH = createEntries();

  private CommonNames() {}

  /** Returns the keys of the encoded name from {@code start} to {@code end}, if it is common. */
  static String @Nullable [] findKeys(byte[] form, int start, int end) {
    int length = end - start;
    if (length < ENTRIES_BY_LENGTH.length) {
      for (Entry entry : ENTRIES_BY_LENGTH[length]) {
        if (entry.encodedName()[length - 1] == form[end - 1]
            && Arrays.equals(entry.encodedName(), 0, length, form, start, end)) {
          return entry.keys();
        }
      }
    }
    return null;
  }

  /** Some SDKs escape the brackets. */
  private static Entry[][] createEntries() {
    List<Entry> entries =
        NAMES.stream()
            .flatMap(name ->
                Stream.of(name, name.replace("[", "%5B").replace("]", "%5D"))
                    .distinct()
                    .map(text ->
                        new Entry(text.getBytes(StandardCharsets.US_ASCII), splitName(name))))
            .toList();
    int maxLength =
        entries.stream().mapToInt(entry -> entry.encodedName().length).max().orElseThrow();
    return IntStream.rangeClosed(0, maxLength)
        .mapToObj(length ->
            entries.stream()
                .filter(entry -> entry.encodedName().length == length)
                .toArray(Entry[]::new))
        .toArray(Entry[][]::new);
  }

  private static String[] splitName(String name) {
    return Stream.of(name.split("[\\[\\]]+")).map(String::intern).toArray(String[]::new);
  }
}
