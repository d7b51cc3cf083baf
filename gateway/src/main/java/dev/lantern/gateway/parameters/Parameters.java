package dev.lantern.gateway.parameters;

import dev.lantern.gateway.request.ApiException;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Typed access to one level of a {@link ParameterTree}. An empty value counts as absent. Every
 * method throws an {@link ApiException} that names the parameter and does not quote its value.
 */
public final class Parameters {
  private static final int MAX_INTEGER_DIGITS = 18;

  private final ParameterTree tree;

  public Parameters(ParameterTree tree) {
    this.tree = tree;
  }

  /** Refuses every parameter whose key is not in {@code knownKeys}. */
  public Parameters requireKnownKeys(Set<String> knownKeys) {
    for (int index = 0; index < tree.getSize(); index++) {
      String key = tree.getKey(index);
      if (!knownKeys.contains(key)) {
        throw ApiException.ofUnknownParameter(getName(key));
      }
    }
    return this;
  }

  /** Returns the full name of {@code key}, for an error. */
  public String getName(String key) {
    return tree.getName(key);
  }

  public ApiException createError(String key, String reason) {
    return ApiException.ofInvalidParameter(getName(key), reason);
  }

  public @Nullable String findText(String key) {
    ParameterValue value = tree.findValue(key);
    if (value instanceof ParameterTree) {
      throw createError(key, "expected a single value");
    }
    return value instanceof ParameterValue.Text(String text) && !text.isEmpty() ? text : null;
  }

  /** Returns text of at most {@code maxLength} characters, or the empty string if it is absent. */
  public String getOptionalText(String key, int maxLength) {
    String text = findText(key);
    if (text == null) {
      return "";
    }
    if (text.codePointCount(0, text.length()) > maxLength) {
      throw createError(key, "it must be at most " + maxLength + " characters long");
    }
    return text;
  }

  public String requireText(String key) {
    return requirePresent(key, findText(key));
  }

  /** Returns the value, which must be one of {@code choices}, or null if it is absent. */
  public @Nullable String findChoice(String key, List<String> choices) {
    String text = findText(key);
    if (text != null && !choices.contains(text)) {
      throw createError(key, "it must be one of " + String.join(", ", choices));
    }
    return text;
  }

  /** Returns the value, or false if it is absent. Python's SDK spells it {@code True}. */
  public boolean getFlag(String key) {
    String text = findText(key);
    if (text == null || text.equalsIgnoreCase("false")) {
      return false;
    }
    if (text.equalsIgnoreCase("true")) {
      return true;
    }
    throw createError(key, "it must be true or false");
  }

  /** Returns an integer from {@code min} to {@code max}, or null if it is absent. */
  public @Nullable Long findInteger(String key, long min, long max) {
    String text = findText(key);
    if (text == null) {
      return null;
    }
    int digitStart = text.charAt(0) == '-' ? 1 : 0;
    if (text.length() > MAX_INTEGER_DIGITS || !isDigits(text.substring(digitStart))) {
      throw createError(key, "it must be an integer").withCode("parameter_invalid_integer");
    }
    long value = Long.parseLong(text);
    if (value < min || value > max) {
      throw createError(key, "it must be from " + min + " to " + max);
    }
    return value;
  }

  public long requireInteger(String key) {
    return requirePresent(key, findInteger(key, Long.MIN_VALUE, Long.MAX_VALUE));
  }

  public @Nullable Parameters findObject(String key) {
    return switch (tree.findValue(key)) {
      case null -> null;
      case ParameterTree child -> new Parameters(child);
      case ParameterValue.Text(String value) when value.isEmpty() -> null;
      case ParameterValue.Text _ ->
          throw createError(key, "expected an object or an array, such as " + key + "[KEY]=VALUE");
    };
  }

  public Parameters requireObject(String key) {
    return requirePresent(key, findObject(key));
  }

  /** Returns the elements of an array, which is empty if it is absent. */
  public List<String> getTextList(String key) {
    Parameters array = findObject(key);
    if (array == null) {
      return List.of();
    }
    List<String> elements = new ArrayList<>();
    for (int index = 0; index < array.tree.getSize(); index++) {
      String element = array.findText(Integer.toString(index));
      if (element == null) {
        throw createError(key, "expected an array of strings with indexes from 0");
      }
      elements.add(element);
    }
    return elements;
  }

  /** Returns the keys in ascending order, also those with an empty value. */
  public List<String> getKeys() {
    List<String> keys = new ArrayList<>(tree.getSize());
    for (int index = 0; index < tree.getSize(); index++) {
      keys.add(tree.getKey(index));
    }
    return keys;
  }

  /** Returns whether the request names {@code key}, also with an empty value. */
  public boolean containsKey(String key) {
    return tree.findValue(key) != null;
  }

  /** Returns whether {@code key} holds an object or an array. */
  public boolean isObject(String key) {
    return tree.findValue(key) instanceof ParameterTree;
  }

  /** Returns whether {@code text} consists of one or more ASCII digits. */
  public static boolean isDigits(String text) {
    for (int index = 0; index < text.length(); index++) {
      if (text.charAt(index) < '0' || text.charAt(index) > '9') {
        return false;
      }
    }
    return !text.isEmpty();
  }

  private <T> T requirePresent(String key, @Nullable T value) {
    if (value == null) {
      throw ApiException.ofMissingParameter(getName(key));
    }
    return value;
  }
}
