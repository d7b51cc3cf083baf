package dev.lantern.gateway.parameters;

import dev.lantern.gateway.request.ApiException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Decoded parameters, in a form that does not depend on the encoding or the order of the request.
 *
 * <p>Every leaf is text, the empty string standing for null. An array is a tree whose keys are the
 * decimal indexes.
 */
public final class ParameterTree implements ParameterValue {
  public static final int MAX_DEPTH = 8;
  public static final int MAX_PARAMETER_COUNT = 1_000;

  private static final int INITIAL_CAPACITY = 4;

  private final @Nullable ParameterTree parent;
  private final ParameterTree root;
  private final String key;
  private final int depth;
  // The first {@code size} elements are the entries, in ascending key order.
  private String[] keys = new String[INITIAL_CAPACITY];
  private ParameterValue[] values = new ParameterValue[INITIAL_CAPACITY];
  private int size;

  /** A Bloom filter of the keys. Most lookups are for optional parameters that are absent. */
  private long keyFilter;

  private int descendantCount;

  /** Creates an empty root. */
  public ParameterTree() {
    this.parent = null;
    this.root = this;
    this.key = "";
    this.depth = 1;
  }

  private ParameterTree(ParameterTree parent, String key) {
    this.parent = parent;
    this.root = parent.root;
    this.key = key;
    this.depth = parent.depth + 1;
  }

  /** Returns the key at {@code index} in ascending key order. */
  String getKey(int index) {
    return keys[index];
  }

  ParameterValue getValue(int index) {
    return values[index];
  }

  public @Nullable ParameterValue findValue(String childKey) {
    int index = (keyFilter & getFilterBit(childKey)) == 0 ? -1 : searchKey(childKey);
    return index < 0 ? null : values[index];
  }

  /** Returns the name of a child in the form encoding, such as {@code card[number]}. */
  public String getName(String childKey) {
    return parent == null ? childKey : parent.getName(key) + "[" + childKey + "]";
  }

  int getSize() {
    return size;
  }

  /** Adds a leaf. A repeated name is refused, because either value could be the intended one. */
  void addText(String childKey, String text) {
    int index = searchKey(childKey);
    if (index >= 0) {
      throw createDuplicateError(childKey);
    }
    insertEntry(~index, childKey, new Text(text));
  }

  ParameterTree getOrAddTree(String childKey) {
    int index = searchKey(childKey);
    if (index >= 0 && values[index] instanceof ParameterTree tree) {
      return tree;
    }
    if (index >= 0) {
      throw createDuplicateError(childKey);
    }
    if (depth == MAX_DEPTH) {
      throw ApiException.ofInvalidParameter(
          getName(childKey), "parameters can be nested at most " + MAX_DEPTH + " levels deep");
    }
    ParameterTree child = new ParameterTree(this, childKey);
    insertEntry(~index, childKey, child);
    return child;
  }

  /** Returns the index of {@code childKey}, or the complement of its insertion point. */
  @SuppressWarnings("ReferenceEquality") // Only a shortcut, for common keys.
  private int searchKey(String childKey) {
    for (int index = 0; index < Math.min(size, 2 * INITIAL_CAPACITY); index++) {
      if (keys[index] == childKey) {
        return index;
      }
    }
    return Arrays.binarySearch(keys, 0, size, childKey);
  }

  private static long getFilterBit(String childKey) {
    return 1L << (childKey.hashCode() & (Long.SIZE - 1));
  }

  private void insertEntry(int index, String childKey, ParameterValue value) {
    if (++root.descendantCount > MAX_PARAMETER_COUNT) {
      throw ApiException.ofInvalidRequest(
          "The request has more than " + MAX_PARAMETER_COUNT + " parameters.");
    }
    if (size == keys.length) {
      keys = Arrays.copyOf(keys, 2 * size);
      values = Arrays.copyOf(values, 2 * size);
    }
    for (int target = size++; target > index; target--) {
      keys[target] = keys[target - 1];
      values[target] = values[target - 1];
    }
    keys[index] = childKey;
    values[index] = value;
    keyFilter |= getFilterBit(childKey);
  }

  private ApiException createDuplicateError(String childKey) {
    return ApiException.ofInvalidParameter(getName(childKey), "it is given more than once");
  }
}
