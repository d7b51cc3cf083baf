package dev.lantern.acquirer.iso.dialect;

import dev.lantern.acquirer.iso.wire.WireFormat;
import dev.lantern.common.OperationException;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** Reads a dialect. Every file inherits the built-in one of ISO 8583:1987, or of the simulators. */
public final class DialectFile {
  private static final String STANDARD_NAME = "iso-1987";
  private static final String SIMULATOR_NAME = "simulator";
  private static final YamlNode STANDARD = readResource(STANDARD_NAME);

  /** The dialect of an acquirer whose configuration names none. */
  public static final Dialect SIMULATOR = parseDialect(readResource(SIMULATOR_NAME));

  private DialectFile() {}

  /** Reads {@code file}, or throws an {@link OperationException} that names the line and cause. */
  public static Dialect readDialect(Path file) {
    if (!Files.isRegularFile(file)) {
      String cause = Files.exists(file) ? " is not a regular file" : " does not exist";
      throw new OperationException("Dialect file " + file + cause);
    }
    try (InputStream input = Files.newInputStream(file)) {
      return parseDialect(YamlNode.parseDocument(file.toString(), input));
    } catch (IOException e) {
      throw new OperationException("Cannot read dialect file " + file + ": " + e, e);
    }
  }

  private static Dialect parseDialect(YamlNode file) {
    file.allowKeys(
        "base",
        "framing",
        "encoding",
        "fields",
        "time_zone",
        "tables",
        "defaults",
        "rows",
        "match",
        "read",
        "codes",
        "messages",
        "host_requests",
        "mac");
    YamlNode root = file.inheritFrom(file.getOrDefault("base", DialectFile::readBase, STANDARD));
    WireFormat format = WireFormatParser.parseFormat(root);
    TemplateScope scope = parseScope(root);
    Rows rows = Rows.parseSection(root.getSection("rows"), scope);
    YamlNode section = root.getChild("messages");
    section.allowKeys(Stream.of(MessageKind.values()).map(MessageKind::getName).toList());
    Map<MessageKind, MessageDefinition> messages = new EnumMap<>(MessageKind.class);
    for (MessageKind kind : MessageKind.values()) {
      if (section.findChild(kind.getName()) instanceof YamlNode node) {
        YamlNode message = resolveMessage(node, section, 0);
        MessageDefinition definition =
            new MessageDefinition(kind, message, root, format, scope, rows);
        // The operations precede the other kinds.
        messages.values().forEach(other -> definition.checkAmbiguity(other, message));
        messages.put(kind, definition);
      }
    }
    for (MessageKind kind : List.of(MessageKind.SALE, MessageKind.ECHO)) {
      section.require(messages.containsKey(kind), kind.getName() + " is required");
    }
    Set<Variable> requiredValues = EnumSet.copyOf(Dialect.MERCHANT_IDENTIFIERS);
    requiredValues.retainAll(Objects.requireNonNull(messages.get(MessageKind.SALE)).getVariables());
    requiredValues.removeAll(scope.defaults().keySet());
    return new Dialect(
        format,
        messages,
        new NetworkManagement(
            root.getChild("host_requests"),
            root.getChild("read").getChild("response_code"),
            format),
        root.findChild("mac") instanceof YamlNode mac ? new MacSettings(mac, format) : null,
        requiredValues);
  }

  private static YamlNode readBase(YamlNode name) {
    return switch (name.getText()) {
      case STANDARD_NAME -> STANDARD;
      case SIMULATOR_NAME -> readResource(SIMULATOR_NAME).inheritFrom(STANDARD);
      default -> throw name.createError("expected " + STANDARD_NAME + " or " + SIMULATOR_NAME);
    };
  }

  /** Returns {@code message} with the settings of the message that its key {@code like} names. */
  private static YamlNode resolveMessage(YamlNode message, YamlNode section, int depth) {
    if (!(message.findChild("like") instanceof YamlNode like)) {
      return message;
    }
    like.require(
        depth < MessageKind.values().length, "the messages refer to each other in a cycle");
    YamlNode model = section.findChild(like.getText());
    if (model == null) {
      throw like.createError("messages has no entry '" + like.text() + "'");
    }
    return message.inheritFrom(resolveMessage(model, section, depth + 1));
  }

  private static TemplateScope parseScope(YamlNode root) {
    Map<Variable, String> defaults = new EnumMap<>(Variable.class);
    root.getSection("defaults")
        .getEntries()
        .forEach((name, value) ->
            defaults.put(value.parseConstant(name, Variable.class), value.getText()));
    return new TemplateScope(
        root.getSection("tables"),
        defaults,
        root.getOrDefault("time_zone", DialectFile::parseZone, ZoneOffset.UTC));
  }

  private static ZoneId parseZone(YamlNode node) {
    node.require(
        ZoneId.getAvailableZoneIds().contains(node.getText()),
        "expected a time zone such as Europe/Paris, got '" + node.text() + "'");
    return ZoneId.of(node.getText());
  }

  private static YamlNode readResource(String name) {
    try (InputStream input = DialectFile.class.getResourceAsStream(name + ".yaml")) {
      return YamlNode.parseDocument("built-in dialect " + name, Objects.requireNonNull(input));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
