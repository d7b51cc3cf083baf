package dev.lantern.acquirer.iso.dialect;

import dev.lantern.acquirer.iso.dialect.Variable.Kind;
import java.text.Normalizer;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One {@code {variable}} or {@code {variable:option}} of a template. The option is a width, {@code
 * LL} or {@code LLL} for a length prefix, a time's pattern, or an enumeration's table.
 */
final class Placeholder {
  private static final Pattern ACCENTS = Pattern.compile("\\p{M}");
  private static final Pattern UNPRINTABLE = Pattern.compile("[^ -~]");
  private static final int MAX_WIDTH = 999;

  private record FormattedTime(long second, String text) {}

  final Variable variable;

  /** 0 if the value keeps its own length. */
  final int width;

  private final int prefixDigitCount;
  private final int maxLength;
  private final String defaultValue;
  private final Map<String, String> table;
  private final @Nullable DateTimeFormatter timeFormatter;

  /** Loops share it without a lock, since a stale or lost entry is only computed again. */
  private FormattedTime lastTime = new FormattedTime(0, "");

  /** Parses {@code text}, without its braces, for a field of {@code fieldLength} characters. */
  Placeholder(String text, YamlNode position, TemplateScope scope, int fieldLength) {
    String[] words = text.split(":", 2);
    String option = words.length == 2 ? words[1] : "";
    variable = position.parseConstant(words[0].strip(), Variable.class);
    defaultValue = scope.defaults().getOrDefault(variable, "");
    table = variable.choices.isEmpty() ? Map.of() : readTable(option, position, scope);
    timeFormatter = variable.kind == Kind.TIME ? createFormatter(option, position, scope) : null;
    prefixDigitCount = option.matches("L{1,4}") ? option.length() : 0;
    if (!table.isEmpty()) {
      int[] lengths = table.values().stream().mapToInt(String::length).distinct().toArray();
      width = lengths.length == 1 ? lengths[0] : 0;
    } else if (timeFormatter != null || option.isEmpty() || prefixDigitCount > 0) {
      width = 0;
    } else {
      width = position.parseInteger(option, 1, MAX_WIDTH);
    }
    maxLength =
        prefixDigitCount > 0
            ? Math.powExact(10, prefixDigitCount) - 1
            : width > 0 ? width : fieldLength;
  }

  /** Returns the value without padding or prefix; an empty string if the call lacks it. */
  String getValue(CallValues values) {
    if (timeFormatter != null) {
      return formatTime(timeFormatter, values.getTimeMs(variable));
    }
    String value = values.getValue(variable);
    if (value.isEmpty()) {
      return defaultValue;
    }
    if (variable.kind == Kind.FREE_TEXT) {
      return convertFreeText(value);
    }
    return table.isEmpty() ? value : Objects.requireNonNull(table.get(value));
  }

  boolean isUnformatted() {
    return width == 0 && prefixDigitCount == 0;
  }

  /** Returns {@code value} with its padding or prefix. */
  String formatValue(String value) {
    if (isUnformatted()) {
      return value;
    }
    if (value.length() > maxLength) {
      throw new IllegalArgumentException(
          YamlNode.formatConstant(variable) + " exceeds length=" + maxLength);
    }
    if (prefixDigitCount > 0) {
      return CallValues.formatDigits(value.length(), prefixDigitCount) + value;
    }
    int missingCount = width - value.length();
    return variable.kind == Kind.DIGITS
        ? "0".repeat(missingCount) + value
        : value + " ".repeat(missingCount);
  }

  /** Inverts {@link #getValue} and {@link #formatValue}, for a placeholder that has a width. */
  String parseValue(String text) {
    if (table.isEmpty()) {
      return text.strip();
    }
    return variable.choices.stream()
        .filter(choice -> text.equals(table.get(choice)))
        .findFirst()
        .orElseThrow(() ->
            new IllegalArgumentException(
                "A row has an unknown " + YamlNode.formatConstant(variable)));
  }

  /** A merchant's text must neither fail the call nor shift the subfields that follow it. */
  private String convertFreeText(String value) {
    String text = value;
    if (UNPRINTABLE.matcher(text).find()) {
      String letters =
          ACCENTS.matcher(Normalizer.normalize(text, Normalizer.Form.NFKD)).replaceAll("");
      text = UNPRINTABLE.matcher(letters).replaceAll(" ");
    }
    return text.substring(0, Math.min(text.length(), maxLength));
  }

  private String formatTime(DateTimeFormatter formatter, long unixMillis) {
    long second = Math.floorDiv(unixMillis, 1000);
    FormattedTime time = lastTime;
    if (time.second() != second) {
      time =
          new FormattedTime(
              second, second == 0 ? "" : formatter.format(Instant.ofEpochSecond(second)));
      lastTime = time;
    }
    return time.text();
  }

  private DateTimeFormatter createFormatter(
      String pattern, YamlNode position, TemplateScope scope) {
    position.require(
        pattern.matches("(yyyy|yy|MM|dd|DDD|HH|mm|ss)+"),
        "a time needs a pattern of yyyy, yy, MM, dd, DDD, HH, mm and ss, as in {time:MMddHHmmss}");
    boolean isLocal = variable == Variable.LOCAL_TIME || variable == Variable.ORIGINAL_LOCAL_TIME;
    return position.evaluate(() ->
        DateTimeFormatter.ofPattern(pattern, Locale.ROOT)
            .withZone(isLocal ? scope.timeZone() : ZoneOffset.UTC));
  }

  private Map<String, String> readTable(String name, YamlNode position, TemplateScope scope) {
    YamlNode node = scope.tables().findChild(name);
    if (node == null) {
      throw position.createError(
          "{%s:TABLE} needs the name of an entry of tables that translates %s, got '%s'"
              .formatted(YamlNode.formatConstant(variable), variable.choices, name));
    }
    node.allowKeys(variable.choices);
    Map<String, String> codes = new HashMap<>();
    variable.choices.forEach(choice -> codes.put(choice, node.getChild(choice).getText()));
    return codes;
  }
}
