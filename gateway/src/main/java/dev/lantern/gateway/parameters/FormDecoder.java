package dev.lantern.gateway.parameters;

import dev.lantern.gateway.request.ApiException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * Decodes one {@code application/x-www-form-urlencoded} text with Stripe's bracket notation.
 *
 * <p>Library decoders replace invalid UTF-8 with U+FFFD, which would give different requests the
 * same fingerprint; this one refuses it.
 */
final class FormDecoder {
  private final byte[] form;

  /** Holds each component that has an escape, at its own offset. Most forms need none. */
  private byte @Nullable [] unescapedForm;

  private int position;

  // The decoded bytes of the last component.
  private byte[] component;
  private int componentEnd;

  private FormDecoder(byte[] form) {
    this.form = form;
    this.component = form;
  }

  /** Adds the parameters in {@code form} to {@code root}. */
  static void decodeForm(byte[] form, ParameterTree root) {
    FormDecoder decoder = new FormDecoder(form);
    for (; decoder.position < form.length; decoder.position++) {
      if (form[decoder.position] != '&') {
        decoder.readPair(root);
      }
    }
  }

  private void readPair(ParameterTree root) {
    int nameStart = position;
    readComponent('=');
    byte[] name = component;
    int nameEnd = componentEnd;
    String value = "";
    if (position < form.length && form[position] == '=') {
      int valueStart = ++position;
      readComponent('&');
      value = decodeText(component, valueStart, componentEnd);
    }
    addParameter(root, name, nameStart, nameEnd, value);
  }

  /** Advances to the next {@code delimiter} or ampersand. */
  private void readComponent(char delimiter) {
    int end = position;
    boolean isPlainAscii = true;
    for (; end < form.length && form[end] != delimiter && form[end] != '&'; end++) {
      isPlainAscii &= form[end] >= 0 && form[end] != '%' && form[end] != '+';
    }
    if (isPlainAscii) {
      component = form;
      componentEnd = end;
    } else {
      unescapeComponent(position, end);
    }
    position = end;
  }

  private void unescapeComponent(int start, int end) {
    if (unescapedForm == null) {
      unescapedForm = new byte[form.length];
    }
    component = unescapedForm;
    componentEnd = start;
    int combinedBits = 0;
    int index = start;
    while (index < end) {
      int value = form[index++];
      if (value == '+') {
        value = ' ';
      } else if (value == '%') {
        if (index + 2 > end
            || !HexFormat.isHexDigit(form[index])
            || !HexFormat.isHexDigit(form[index + 1])) {
          throw ApiException.ofInvalidRequest(
              "Invalid form encoding at byte " + (index - 1) + ": write a literal % as %25.");
        }
        value = HexFormat.fromHexDigit(form[index]) << 4 | HexFormat.fromHexDigit(form[index + 1]);
        index += 2;
      }
      combinedBits |= value;
      component[componentEnd++] = (byte) value;
    }
    if ((combinedBits & 0x80) != 0) {
      requireUtf8(start);
    }
  }

  private void requireUtf8(int start) {
    try {
      StandardCharsets.UTF_8
          .newDecoder()
          .decode(ByteBuffer.wrap(component, start, componentEnd - start));
    } catch (CharacterCodingException e) {
      throw ApiException.ofInvalidRequest(
          "Invalid form encoding: the text that starts at byte " + start + " is not UTF-8.");
    }
  }

  /** Adds {@code value} under a name such as {@code a}, {@code a[b][0]} or {@code a[]}. */
  private static void addParameter(
      ParameterTree root, byte[] name, int start, int end, String value) {
    ParameterTree tree = root;
    int bracketIndex = findByte(name, '[', start, end);
    String key = decodeKey(name, start, bracketIndex);
    while (bracketIndex < end) {
      int closingIndex = findByte(name, ']', bracketIndex, end);
      if (name[bracketIndex] != '[' || closingIndex == end) {
        throw ApiException.ofInvalidParameter(
            decodeText(name, start, end), "the name has unbalanced brackets");
      }
      tree = tree.getOrAddTree(key);
      key =
          closingIndex == bracketIndex + 1
              ? Integer.toString(tree.getSize())
              : decodeKey(name, bracketIndex + 1, closingIndex);
      bracketIndex = closingIndex + 1;
    }
    tree.addText(key, value);
  }

  private static String decodeKey(byte[] bytes, int start, int end) {
    String key = CommonKeys.findKey(bytes, start, end);
    return key == null ? decodeText(bytes, start, end) : key;
  }

  private static String decodeText(byte[] bytes, int start, int end) {
    return new String(bytes, start, end - start, StandardCharsets.UTF_8);
  }

  private static int findByte(byte[] bytes, char target, int start, int end) {
    int index = start;
    while (index < end && bytes[index] != target) {
      index++;
    }
    return index;
  }
}
