package dev.lantern.acquirer.iso.dialect;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Text with placeholders, such as {@code 92{cvc:LL}}. It yields nothing if a placeholder without a
 * width has no value, or if none has a value.
 */
final class Template {
  private static final Pattern PLACEHOLDER = Pattern.compile("\\{([^{}]*)}");

  /** Has the text before each placeholder, and then the text after the last. */
  private final List<String> literals = new ArrayList<>();

  private final List<Placeholder> placeholders = new ArrayList<>();

  /** Present if the template is one value as it is, as most are. */
  private final @Nullable Placeholder solePlaceholder;

  /** Parses {@code node}, for a field of {@code fieldLength} characters. */
  Template(YamlNode node, TemplateScope scope, int fieldLength) {
    String text = node.getText();
    Matcher matcher = PLACEHOLDER.matcher(text);
    int offset = 0;
    while (matcher.find()) {
      literals.add(text.substring(offset, matcher.start()));
      placeholders.add(new Placeholder(matcher.group(1), node, scope, fieldLength));
      offset = matcher.end();
    }
    literals.add(text.substring(offset));
    node.require(String.join("", literals).matches("[^{}]*"), "a brace has no counterpart");
    boolean isOneValue = placeholders.size() == 1 && String.join("", literals).isEmpty();
    solePlaceholder =
        isOneValue && placeholders.getFirst().isUnformatted() ? placeholders.getFirst() : null;
  }

  List<Variable> getVariables() {
    return placeholders.stream().map(placeholder -> placeholder.variable).toList();
  }

  /** Returns the length of every result, or 0 if a placeholder has no width. */
  int getWidth() {
    return placeholders.stream().anyMatch(placeholder -> placeholder.width == 0)
        ? 0
        : placeholders.stream().mapToInt(placeholder -> placeholder.width).sum()
            + String.join("", literals).length();
  }

  String render(CallValues values) {
    if (solePlaceholder != null) {
      return solePlaceholder.getValue(values);
    }
    String text = literals.getFirst();
    boolean hasValue = placeholders.isEmpty();
    for (int index = 0; index < placeholders.size(); index++) {
      Placeholder placeholder = placeholders.get(index);
      String value = placeholder.getValue(values);
      if (value.isEmpty() && placeholder.width == 0) {
        return "";
      }
      hasValue |= !value.isEmpty();
      text = joinTexts(joinTexts(text, placeholder.formatValue(value)), literals.get(index + 1));
    }
    return hasValue ? text : "";
  }

  /** Splits {@code text} into rows of this template, which must have a width. */
  List<Map<Variable, String>> parseRows(String text) {
    if (text.length() % getWidth() != 0) {
      throw new IllegalArgumentException(
          "Rows of width=" + getWidth() + " cannot have length=" + text.length());
    }
    List<Map<Variable, String>> rows = new ArrayList<>();
    for (int offset = 0; offset < text.length(); offset += literals.getLast().length()) {
      Map<Variable, String> row = new EnumMap<>(Variable.class);
      for (int index = 0; index < placeholders.size(); index++) {
        Placeholder placeholder = placeholders.get(index);
        int start = offset + literals.get(index).length();
        offset = start + placeholder.width;
        row.put(placeholder.variable, placeholder.parseValue(text.substring(start, offset)));
      }
      rows.add(row);
    }
    return rows;
  }

  /** Most fields are one value, which this does not copy. */
  static String joinTexts(String first, String second) {
    return first.isEmpty() ? second : first.concat(second);
  }
}
