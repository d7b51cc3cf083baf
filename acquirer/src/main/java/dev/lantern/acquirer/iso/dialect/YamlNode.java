package dev.lantern.acquirer.iso.dialect;

import dev.lantern.common.OperationException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.snakeyaml.engine.v2.api.LoadSettings;
import org.snakeyaml.engine.v2.api.lowlevel.Compose;
import org.snakeyaml.engine.v2.common.FlowStyle;
import org.snakeyaml.engine.v2.exceptions.Mark;
import org.snakeyaml.engine.v2.exceptions.MarkedYamlEngineException;
import org.snakeyaml.engine.v2.nodes.MappingNode;
import org.snakeyaml.engine.v2.nodes.Node;
import org.snakeyaml.engine.v2.nodes.NodeTuple;
import org.snakeyaml.engine.v2.nodes.ScalarNode;
import org.snakeyaml.engine.v2.nodes.SequenceNode;

/**
 * A value of a dialect file, with its position. Scalars stay text, so the code 05 is not the number
 * 5. A wrong value throws an {@link OperationException} that names its line.
 *
 * @param text null for a list or a mapping
 * @param items null unless a list
 * @param entries null unless a mapping
 */
record YamlNode(
    String source,
    int line,
    String path,
    @Nullable String text,
    @Nullable List<YamlNode> items,
    @Nullable Map<String, YamlNode> entries) {
  /** As a value, it removes the inherited one. */
  private static final String REMOVAL = "none";

  private static final int MAX_FILE_CHARACTERS = 1 << 20;

  static YamlNode parseDocument(String source, InputStream input) {
    LoadSettings settings =
        LoadSettings.builder()
            .setCodePointLimit(MAX_FILE_CHARACTERS)
            .setMaxAliasesForCollections(0)
            .build();
    try {
      return new Compose(settings)
          .composeInputStream(input)
          .map(root -> convertNode(source, "", root, root))
          .orElseThrow(() -> new OperationException(source + ": the file is empty"));
    } catch (MarkedYamlEngineException e) {
      int line = e.getProblemMark().map(Mark::getLine).orElse(0) + 1;
      throw new OperationException(source + ": line " + line + ": " + e.getProblem(), e);
    } catch (OperationException e) {
      throw e;
    } catch (RuntimeException | StackOverflowError e) {
      throw new OperationException(source + ": the YAML parser failed: " + e, e);
    }
  }

  OperationException createError(String cause) {
    return new OperationException(
        source + ": line " + line + ": " + (path.isEmpty() ? "" : path + ": ") + cause);
  }

  void require(boolean condition, String cause) {
    if (!condition) {
      throw createError(cause);
    }
  }

  /** Runs {@code action}, and reports its IllegalArgumentException at this node. */
  <T> T evaluate(Supplier<T> action) {
    try {
      return action.get();
    } catch (IllegalArgumentException e) {
      throw createError(String.valueOf(e.getMessage()).lines().findFirst().orElse(""));
    }
  }

  /** Returns this value with the entries of {@code base} that it lacks, at every depth. */
  YamlNode inheritFrom(@Nullable YamlNode base) {
    if (entries == null || base == null || base.entries == null) {
      return this;
    }
    Map<String, YamlNode> merged = new LinkedHashMap<>(base.entries);
    entries.forEach((key, value) -> merged.put(key, value.inheritFrom(merged.remove(key))));
    return new YamlNode(source, line, path, null, null, merged);
  }

  /** Returns the entries, with the inherited ones first. */
  Map<String, YamlNode> getEntries() {
    if (entries == null) {
      throw createError("expected a mapping of keys to values");
    }
    Map<String, YamlNode> present = new LinkedHashMap<>(entries);
    present.values().removeIf(value -> REMOVAL.equals(value.text));
    return present;
  }

  /** Refuses every key but {@code keys}, so that a misspelt one is not ignored. */
  YamlNode allowKeys(Collection<String> keys) {
    getEntries()
        .forEach((key, value) ->
            value.require(keys.contains(key), "unknown key; expected one of " + keys));
    return this;
  }

  YamlNode allowKeys(String... keys) {
    return allowKeys(List.of(keys));
  }

  @Nullable YamlNode findChild(String key) {
    return getEntries().get(key);
  }

  YamlNode getChild(String key) {
    YamlNode child = findChild(key);
    if (child == null) {
      throw createError(key + " is required");
    }
    return child;
  }

  /** Returns the mapping under {@code key}, which is empty if it is absent. */
  YamlNode getSection(String key) {
    YamlNode child = findChild(key);
    return child != null
        ? child
        : new YamlNode(source, line, joinPath(path, key), null, null, Map.of());
  }

  <T> T getOrDefault(String key, Function<YamlNode, T> parser, T defaultValue) {
    YamlNode child = findChild(key);
    return child == null ? defaultValue : parser.apply(child);
  }

  /** Returns the items of a list, or a single value as a list of one. */
  List<YamlNode> getItems() {
    return items == null ? List.of(this) : items;
  }

  List<String> getTexts() {
    return getItems().stream().map(YamlNode::getText).toList();
  }

  String getText() {
    if (text == null) {
      throw createError("expected a single value; one that starts with { needs quotation marks");
    }
    return text;
  }

  int getInteger(int minimum, int maximum) {
    return parseInteger(getText(), minimum, maximum);
  }

  /** Parses {@code digits}, which is this node's value or its key. */
  int parseInteger(String digits, int minimum, int maximum) {
    int value = digits.matches("[0-9]{1,9}") ? Integer.parseInt(digits) : -1;
    require(
        value >= minimum && value <= maximum,
        "expected a number from " + minimum + " to " + maximum + ", got '" + digits + "'");
    return value;
  }

  boolean getBoolean() {
    require(getText().matches("(?i)true|false"), "expected true or false, got '" + text + "'");
    return Boolean.parseBoolean(text);
  }

  <E extends Enum<E>> E getConstant(Class<E> type) {
    return parseConstant(getText(), type);
  }

  /** Parses {@code name}, in which hyphens can stand for underscores. */
  <E extends Enum<E>> E parseConstant(String name, Class<E> type) {
    return parseConstant(name, Arrays.asList(type.getEnumConstants()));
  }

  <E extends Enum<E>> E parseConstant(String name, List<E> constants) {
    return constants.stream()
        .filter(constant -> constant.name().equalsIgnoreCase(name.replace('-', '_')))
        .findFirst()
        .orElseThrow(() ->
            createError(
                "expected one of "
                    + constants.stream().map(YamlNode::formatConstant).toList()
                    + ", got '"
                    + name
                    + "'"));
  }

  static String formatConstant(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }

  private static YamlNode convertNode(String source, String path, Node key, Node value) {
    int line = key.getStartMark().map(Mark::getLine).orElse(0) + 1;
    if (value instanceof ScalarNode scalar) {
      YamlNode node = new YamlNode(source, line, path, scalar.getValue(), null, null);
      node.require(!scalar.isPlain() || !scalar.getValue().isEmpty(), "expected a value");
      return node;
    }
    if (value instanceof SequenceNode sequence) {
      List<YamlNode> items =
          sequence.getValue().stream().map(item -> convertNode(source, path, item, item)).toList();
      return new YamlNode(source, line, path, null, items, null);
    }
    Map<String, YamlNode> entries = new LinkedHashMap<>();
    YamlNode mapping = new YamlNode(source, line, path, null, null, entries);
    for (NodeTuple tuple : ((MappingNode) value).getValue()) {
      Node keyNode = tuple.getKeyNode();
      String name = convertNode(source, path, keyNode, keyNode).getText();
      mapping.require(
          !(((MappingNode) value).getFlowStyle() == FlowStyle.FLOW
              && tuple.getValueNode() instanceof ScalarNode scalar
              && scalar.isPlain()
              && scalar.getValue().isEmpty()),
          "{" + name + "} needs quotation marks, or a value after a colon and a space");
      // Field 002 is field 2.
      name = name.replaceFirst("^0+(?=[0-9]+$)", "");
      YamlNode child = convertNode(source, joinPath(path, name), keyNode, tuple.getValueNode());
      child.require(entries.put(name, child) == null, "this key occurs twice");
    }
    return mapping;
  }

  private static String joinPath(String path, String key) {
    return path.isEmpty() ? key : path + "." + key;
  }
}
