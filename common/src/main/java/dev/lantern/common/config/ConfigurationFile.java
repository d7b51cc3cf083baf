package dev.lantern.common.config;

import com.fasterxml.jackson.annotation.JsonInclude;
import dev.lantern.common.DurableFiles;
import dev.lantern.common.OperationException;
import java.io.IOException;
import java.lang.reflect.RecordComponent;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalTime;
import java.util.Arrays;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;
import tools.jackson.core.JacksonException;
import tools.jackson.core.JsonParser;
import tools.jackson.core.StreamReadFeature;
import tools.jackson.databind.DatabindException;
import tools.jackson.databind.DeserializationContext;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.EnumNamingStrategies;
import tools.jackson.databind.JavaType;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.MapperFeature;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.ValueDeserializer;
import tools.jackson.databind.cfg.CoercionAction;
import tools.jackson.databind.cfg.CoercionInputShape;
import tools.jackson.databind.cfg.EnumFeature;
import tools.jackson.databind.exc.InvalidFormatException;
import tools.jackson.databind.exc.MismatchedInputException;
import tools.jackson.databind.exc.ValueInstantiationException;
import tools.jackson.databind.module.SimpleModule;
import tools.jackson.databind.ser.std.ToStringSerializer;
import tools.jackson.dataformat.yaml.YAMLMapper;
import tools.jackson.dataformat.yaml.YAMLParser;
import tools.jackson.dataformat.yaml.YAMLWriteFeature;

/** Reads and writes the YAML configuration. Relative paths start at the file's directory. */
public final class ConfigurationFile {
  /** The name of the file in a sandbox directory. */
  public static final String SANDBOX_FILE_NAME = "lantern.yaml";

  private static final YAMLMapper MAPPER =
      YAMLMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enumNamingStrategy(EnumNamingStrategies.KEBAB_CASE)
          .enable(MapperFeature.ACCEPT_CASE_INSENSITIVE_ENUMS)
          .enable(MapperFeature.INFER_RECORD_GETTERS_FROM_COMPONENTS_ONLY)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .disable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .enable(EnumFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
          .withCoercionConfig(
              boolean.class,
              rules -> rules.setCoercion(CoercionInputShape.Integer, CoercionAction.Fail))
          .changeDefaultPropertyInclusion(
              inclusion -> inclusion.withValueInclusion(JsonInclude.Include.NON_NULL))
          .addModule(
              new SimpleModule()
                  .addSerializer(Path.class, ToStringSerializer.instance)
                  .addDeserializer(Path.class, new PathDeserializer()))
          .build();

  private ConfigurationFile() {}

  /** Reads {@code file}, or throws an {@link OperationException} that names the line and cause. */
  public static ClusterConfiguration read(Path file) {
    if (!Files.isRegularFile(file)) {
      String cause = Files.exists(file) ? " is not a regular file" : " does not exist";
      throw new OperationException("Configuration file " + file + cause);
    }
    try (YAMLParser parser = (YAMLParser) MAPPER.createParser(file)) {
      KeyLines lines = new KeyLines(file, parser);
      JsonNode root = MAPPER.readTree(file);
      if (!root.isObject()) {
        throw lines.createError("", "expected a YAML mapping with keys such as nodes");
      }
      try {
        rejectUnknownKeys(root, MAPPER.constructType(ClusterConfiguration.class));
        return MAPPER
            .readerFor(ClusterConfiguration.class)
            .withAttribute(Path.class, file.toAbsolutePath())
            .readValue(file);
      } catch (DatabindException e) {
        throw lines.createError(formatKeyPath(e), describeCause(e));
      }
    } catch (JacksonException e) {
      int line = e.getLocation() == null ? 0 : e.getLocation().getLineNr();
      throw new OperationException(
          file + ": " + (line < 1 ? "" : "line " + line + ": ") + e.getOriginalMessage());
    } catch (OperationException e) {
      throw e;
    } catch (RuntimeException | StackOverflowError e) {
      // Every node rereads the file, so a failure of the parser must not be fatal.
      throw new OperationException(file + ": the YAML parser failed: " + e);
    }
  }

  /** Replaces {@code file} atomically, so that running nodes never read a partial file. */
  public static void write(Path file, ClusterConfiguration configuration) throws IOException {
    DurableFiles.replaceFile(file, MAPPER.writeValueAsBytes(configuration), "rw-r--r--");
  }

  /** Returns the {@code acquirers} section, in a form that can be appended to a file. */
  public static String formatAcquirers(List<AcquirerProfile> acquirers) {
    return MAPPER
        .writer()
        .without(YAMLWriteFeature.WRITE_DOC_START_MARKER)
        .writeValueAsString(Map.of("acquirers", acquirers));
  }

  /** Binding would report a misspelt key as its consequence: a missing or invalid value. */
  private static void rejectUnknownKeys(JsonNode node, JavaType type) {
    for (int index = 0; node.isArray() && type.isContainerType() && index < node.size(); index++) {
      try {
        rejectUnknownKeys(node.get(index), type.getContentType());
      } catch (JacksonException e) {
        throw e.prependPath(type, index);
      }
    }
    if (!type.isRecordType() && !type.isMapLikeType()) {
      return;
    }
    for (var property : node.properties()) {
      try {
        rejectUnknownKeys(property.getValue(), getPropertyType(type, property.getKey()));
      } catch (JacksonException e) {
        throw e.prependPath(type, property.getKey());
      }
    }
  }

  private static JavaType getPropertyType(JavaType type, String key) {
    if (type.isMapLikeType()) {
      return type.getContentType();
    }
    Map<String, JavaType> typesByKey = new TreeMap<>();
    for (RecordComponent component : type.getRawClass().getRecordComponents()) {
      typesByKey.put(
          component.getName().replaceAll("[A-Z]", "_$0").toLowerCase(Locale.ROOT),
          MAPPER.constructType(component.getGenericType()));
    }
    JavaType propertyType = typesByKey.get(key);
    if (propertyType == null) {
      throw DatabindException.from(
          (JsonParser) null, "unknown key; expected one of " + typesByKey.keySet());
    }
    return propertyType;
  }

  private static String formatKeyPath(JacksonException error) {
    StringBuilder path = new StringBuilder();
    for (JacksonException.Reference reference : error.getPath()) {
      if (reference.getPropertyName() == null) {
        path.append('[').append(reference.getIndex()).append(']');
      } else {
        path.append(path.isEmpty() ? "" : ".").append(reference.getPropertyName());
      }
    }
    return path.toString();
  }

  private static String describeCause(JacksonException error) {
    return switch (error) {
      case ValueInstantiationException invalid when invalid.getCause() != null ->
          String.valueOf(invalid.getCause().getMessage());
      case InvalidFormatException invalid ->
          "expected "
              + describeType(invalid.getTargetType())
              + ", got '"
              + invalid.getValue()
              + "'";
      case MismatchedInputException missing when isMissingKey(missing) -> "this key is required";

      case MismatchedInputException mismatch when mismatch.getTargetType() != null ->
          "expected " + describeType(mismatch.getTargetType());
      default -> error.getOriginalMessage();
    };
  }

  private static boolean isMissingKey(MismatchedInputException error) {
    return error.getOriginalMessage().startsWith("Missing required creator property");
  }

  private static String describeType(Class<?> type) {
    if (Collection.class.isAssignableFrom(type)) {
      return "a list, with '- ' before each item";
    }
    if (type == Endpoint.class || type == ServiceAddress.class) {
      return "host:port, in quotation marks if the host is an IPv6 address";
    }
    if (type == LocalTime.class) {
      return "a time of day such as \"22:00\"";
    }
    if (type.isRecord() || Map.class.isAssignableFrom(type)) {
      return "a mapping of keys to values";
    }
    if (!type.isEnum()) {
      return "a value of type " + type.getSimpleName().toLowerCase(Locale.ROOT);
    }
    return "one of "
        + Arrays.stream(type.getEnumConstants())
            .map(constant -> MAPPER.convertValue(constant, String.class))
            .toList();
  }

  private static final class PathDeserializer extends ValueDeserializer<Path> {
    @Override
    public Path deserialize(JsonParser parser, DeserializationContext context) {
      Path configurationFile = (Path) context.getAttribute(Path.class);
      return configurationFile.resolveSibling(context.readValue(parser, String.class)).normalize();
    }
  }
}
