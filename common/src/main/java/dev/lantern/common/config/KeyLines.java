package dev.lantern.common.config;

import dev.lantern.common.OperationException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Pattern;
import tools.jackson.core.JsonPointer;
import tools.jackson.core.JsonToken;
import tools.jackson.dataformat.yaml.YAMLParser;

/** The line of each key and list item of a YAML file, by its path such as {@code nodes[0].name}. */
final class KeyLines {
  private static final Pattern NULL_TEXT = Pattern.compile("\\s*(?i:null|~)?\\s*");

  private final Path file;
  private final Map<String, Integer> linesByPath = new HashMap<>();

  /** Reads all of {@code parser}, and refuses the values that binding would silently misread. */
  KeyLines(Path file, YAMLParser parser) {
    this.file = file;
    for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
      if (token.isStructEnd()) {
        continue;
      }
      String path = formatPath(parser.streamReadContext().pathAsPointer());
      linesByPath.putIfAbsent(path, parser.currentTokenLocation().getLineNr());
      if (token.isScalarValue() && !path.isEmpty()) {
        if (token == JsonToken.VALUE_NULL || NULL_TEXT.matcher(parser.getString()).matches()) {
          throw createError(path, "expected a value");
        } else if (parser.isCurrentAlias()) {
          throw createError(path, "YAML aliases are not supported; repeat the value");
        }
      }
    }
  }

  /** Returns an error at {@code path}, or at its nearest parent if the file lacks that key. */
  OperationException createError(String path, String cause) {
    String knownPath = path;
    while (!knownPath.isEmpty() && !linesByPath.containsKey(knownPath)) {
      knownPath =
          knownPath.substring(
              0, Math.max(0, Math.max(knownPath.lastIndexOf('.'), knownPath.lastIndexOf('['))));
    }
    String line = knownPath.isEmpty() ? "" : "line " + linesByPath.get(knownPath) + ": ";
    return new OperationException(file + ": " + line + (path.isEmpty() ? "" : path + ": ") + cause);
  }

  private static String formatPath(JsonPointer pointer) {
    return pointer
        .toString()
        .replaceAll("/(\\d+)", "[$1]")
        .replaceFirst("^/", "")
        .replace('/', '.');
  }
}
