package dev.lantern.gateway.request;

import io.netty.util.AsciiString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Headers in the syntax of HTTP/1.1, each as {@code name: value} and a line break. An edge copies
 * them from a gateway's message to the merchant's connection without reading them.
 */
final class HeaderLines {
  /** The colon and the space, or the two bytes of the line break. */
  private static final int SEPARATOR_BYTES = 2;

  private HeaderLines() {}

  static byte[] encodeLines(List<AsciiString> namesAndValues) {
    int length = 0;
    for (int index = 0; index < namesAndValues.size(); index++) {
      length += namesAndValues.get(index).length() + SEPARATOR_BYTES;
    }
    byte[] lines = new byte[length];
    int position = 0;
    for (int index = 0; index < namesAndValues.size(); index++) {
      position = copyText(namesAndValues.get(index), lines, position);
      lines[position++] = (byte) (index % 2 == 0 ? ':' : '\r');
      lines[position++] = (byte) (index % 2 == 0 ? ' ' : '\n');
    }
    return lines;
  }

  /** Inverts {@link #encodeLines}. The strings share {@code lines}. */
  static List<AsciiString> decodeLines(byte[] lines) {
    List<AsciiString> namesAndValues = new ArrayList<>(16);
    for (int start = 0; start < lines.length; ) {
      int end = findByte(lines, start, namesAndValues.size() % 2 == 0 ? ':' : '\r');
      namesAndValues.add(new AsciiString(lines, start, end - start, false));
      start = end + SEPARATOR_BYTES;
    }
    return namesAndValues;
  }

  static boolean containsName(byte[] lines, AsciiString name) {
    int nameEnd = name.arrayOffset() + name.length();
    for (int start = 0;
        start + name.length() < lines.length;
        start = findByte(lines, start, '\n') + 1) {
      int end = start + name.length();
      if (lines[end] == ':'
          && Arrays.equals(lines, start, end, name.array(), name.arrayOffset(), nameEnd)) {
        return true;
      }
    }
    return false;
  }

  /** Returns the position after the copy. A line break would add headers or a second response. */
  private static int copyText(AsciiString text, byte[] lines, int position) {
    byte[] source = text.array();
    int offset = text.arrayOffset();
    int length = text.length();
    for (int index = 0; index < length; index++) {
      byte value = source[offset + index];
      if (value <= '\r' && (value == '\r' || value == '\n')) {
        throw new IllegalArgumentException("A response header has a line break at index=" + index);
      }
      lines[position + index] = value;
    }
    return position + length;
  }

  private static int findByte(byte[] lines, int start, char target) {
    int index = start;
    while (index < lines.length && lines[index] != target) {
      index++;
    }
    return index;
  }
}
