package dev.lantern.acquirer;

import dev.lantern.common.OperationException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HexFormat;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Reads the files of an acquirer's credentials. No error quotes their content. */
final class CredentialFiles {
  private static final Pattern HEADER = Pattern.compile("([A-Za-z0-9_-]+) *:\\s*([!-~][ -~]*)");

  /** The link sets the first two, and HTTP/2 forbids the others. */
  private static final Set<String> RESERVED_HEADERS =
      Set.of(
          "content-type",
          "content-length",
          "host",
          "connection",
          "keep-alive",
          "te",
          "transfer-encoding",
          "upgrade");

  private CredentialFiles() {}

  /** Returns the headers of {@code file} by their lowercase names. */
  static Map<String, String> readHeaders(Path file) {
    Map<String, String> headers = new LinkedHashMap<>();
    List<String> lines = readText(file).lines().map(String::strip).toList();
    for (int index = 0; index < lines.size(); index++) {
      String position = file + ": line " + (index + 1) + ": ";
      Matcher matcher = HEADER.matcher(lines.get(index));
      if (matcher.matches()) {
        String name = matcher.group(1).toLowerCase(Locale.ROOT);
        if (RESERVED_HEADERS.contains(name) || headers.put(name, matcher.group(2)) != null) {
          throw new OperationException(
              position + "the header " + name + " is reserved or repeated");
        }
      } else if (!lines.get(index).isEmpty()) {
        throw new OperationException(
            position + "expected a header such as 'Authorization: Bearer TOKEN'");
      }
    }
    if (headers.isEmpty()) {
      throw new OperationException(file + " has no header");
    }
    return headers;
  }

  static byte[] readKey(Path file) {
    String digits = readText(file).replaceAll("\\s", "");
    if (!digits.matches("(\\p{XDigit}{2}){8,64}")) {
      throw new OperationException(file + ": expected a key of 8 to 64 bytes in hexadecimal");
    }
    return HexFormat.of().parseHex(digits);
  }

  private static String readText(Path file) {
    try {
      return Files.readString(file).replace("\ufeff", "");
    } catch (IOException e) {
      throw new OperationException("Cannot read " + file + ": " + e.getClass().getSimpleName(), e);
    }
  }
}
