package dev.lantern.acquirer.iso.dialect;

import dev.lantern.acquirer.iso.wire.IsoMessage;
import dev.lantern.acquirer.iso.wire.WireFormat;
import dev.lantern.payments.acquirer.proto.CardChecks.Check;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * Where a received message has one value: in a whole field, or in the group of a pattern that
 * matches the field.
 *
 * @param checks for the result of a card check: the meaning of each value
 */
record FieldReader(int number, @Nullable Pattern pattern, Map<String, Check> checks) {
  private static final List<Check> CHECKS = List.of(Check.PASS, Check.FAIL, Check.UNAVAILABLE);

  static FieldReader parseReader(YamlNode node, WireFormat format) {
    if (node.text() != null) {
      return new FieldReader(parseFieldNumber(node, node.getText(), format), null, Map.of());
    }
    node.allowKeys("field", "pattern", "pass", "fail", "unavailable");
    Map<String, Check> checks = new HashMap<>();
    for (Check check : CHECKS) {
      node.getOrDefault(YamlNode.formatConstant(check), YamlNode::getTexts, List.<String>of())
          .forEach(value -> checks.put(value, check));
    }
    YamlNode field = node.getChild("field");
    return new FieldReader(
        parseFieldNumber(field, field.getText(), format),
        node.findChild("pattern") instanceof YamlNode pattern ? parsePattern(pattern) : null,
        checks);
  }

  /** Parses {@code digits}, the value or key of {@code node}, as a field that has a format. */
  static int parseFieldNumber(YamlNode node, String digits, WireFormat format) {
    int number = node.parseInteger(digits, 2, IsoMessage.MAX_FIELD_NUMBER);
    return node.evaluate(() -> format.getField(number)).number();
  }

  /** Returns the value with its padding, or an empty string. It can hold any bytes. */
  String readValue(IsoMessage message) {
    String value = message.getUncheckedField(number);
    if (pattern == null || value.isEmpty()) {
      return value;
    }
    Matcher matcher = pattern.matcher(value);
    return matcher.matches() && matcher.group(1) instanceof String group ? group : "";
  }

  Check readCheck(IsoMessage message) {
    return checks.getOrDefault(readValue(message).strip(), Check.NOT_REPORTED);
  }

  private static Pattern parsePattern(YamlNode node) {
    Pattern pattern = node.evaluate(() -> Pattern.compile(node.getText(), Pattern.DOTALL));
    node.require(
        pattern.matcher("").groupCount() == 1,
        "the pattern needs exactly one group in parentheses");
    return pattern;
  }
}
