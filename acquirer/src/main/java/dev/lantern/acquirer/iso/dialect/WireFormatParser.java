package dev.lantern.acquirer.iso.dialect;

import com.google.protobuf.ByteString;
import dev.lantern.acquirer.iso.wire.Encoding;
import dev.lantern.acquirer.iso.wire.FieldFormat;
import dev.lantern.acquirer.iso.wire.FieldFormat.Content;
import dev.lantern.acquirer.iso.wire.Framing;
import dev.lantern.acquirer.iso.wire.IsoMessage;
import dev.lantern.acquirer.iso.wire.WireFormat;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Parses the sections {@code framing}, {@code encoding} and {@code fields} of a dialect. */
final class WireFormatParser {
  /** The notation of ISO 8583: the characters, a dot for each digit of the prefix, the length. */
  private static final Pattern FORMAT =
      Pattern.compile("([ansp]+|z|b|x\\+n) *(\\.{0,7}) *([0-9]{1,7})");

  private static final Encoding[] NUMBER_ENCODINGS = {
    Encoding.ASCII, Encoding.EBCDIC, Encoding.BCD, Encoding.BINARY
  };

  private WireFormatParser() {}

  static WireFormat parseFormat(YamlNode root) {
    YamlNode encodings =
        root.getChild("encoding").allowKeys("type", "bitmap", "digits", "text", "binary", "length");
    parseEncoding(
        encodings.getChild("digits"),
        Encoding.ASCII,
        Encoding.EBCDIC,
        Encoding.BCD,
        Encoding.BCD_LEFT);
    parseEncoding(encodings.getChild("text"), Encoding.ASCII, Encoding.EBCDIC);
    parseEncoding(encodings.getChild("binary"), Encoding.ASCII, Encoding.EBCDIC, Encoding.BINARY);
    List<FieldFormat> fields = new ArrayList<>();
    root.getChild("fields")
        .getEntries()
        .forEach((key, node) -> fields.add(parseField(key, node, encodings)));
    return new WireFormat(
        parseFraming(root.getChild("framing")),
        parseEncoding(encodings.getChild("type"), Encoding.ASCII, Encoding.EBCDIC, Encoding.BCD),
        parseEncoding(
            encodings.getChild("bitmap"), Encoding.ASCII, Encoding.EBCDIC, Encoding.BINARY),
        fields);
  }

  private static Framing parseFraming(YamlNode section) {
    section.allowKeys("length_bytes", "length_encoding", "length_includes_itself", "header");
    Encoding encoding = parseEncoding(section.getChild("length_encoding"), NUMBER_ENCODINGS);
    return new Framing(
        section
            .getChild("length_bytes")
            .getInteger(encoding.isText() ? 4 : 2, encoding.isText() ? 8 : 4),
        encoding,
        section.getChild("length_includes_itself").getBoolean(),
        section.getOrDefault("header", WireFormatParser::parseHeader, ByteString.EMPTY));
  }

  private static ByteString parseHeader(YamlNode node) {
    String digits = node.getText().replace(" ", "");
    node.require(
        digits.matches("(\\p{XDigit}{2}){0,64}"), "expected at most 64 bytes in hexadecimal");
    return ByteString.fromHex(digits);
  }

  private static FieldFormat parseField(String key, YamlNode node, YamlNode encodings) {
    int number = node.parseInteger(key, 2, IsoMessage.MAX_FIELD_NUMBER);
    node.require(number != Long.SIZE + 1, "a third bitmap is not supported");
    boolean isDetailed = node.text() == null;
    YamlNode notation =
        isDetailed ? node.allowKeys("format", "encoding", "length").getChild("format") : node;
    Matcher matcher = FORMAT.matcher(notation.getText().toLowerCase(Locale.ROOT));
    notation.require(
        matcher.matches(),
        "expected a format such as n6, n..19, ans...999 or b8, got '" + notation.text() + "'");
    Content content =
        switch (matcher.group(1)) {
          case "n" -> Content.DIGITS;
          case "b" -> Content.BINARY;
          default -> Content.TEXT;
        };
    YamlNode encoding = encodings.getChild(YamlNode.formatConstant(content));
    YamlNode prefixEncoding = encodings.getChild("length");
    if (isDetailed) {
      encoding = node.getOrDefault("encoding", own -> own, encoding);
      prefixEncoding = node.getOrDefault("length", own -> own, prefixEncoding);
    }
    Encoding valueEncoding = encoding.getConstant(Encoding.class);
    Encoding lengthEncoding = parseEncoding(prefixEncoding, NUMBER_ENCODINGS);
    int maxLength = Integer.parseInt(matcher.group(3));
    return node.evaluate(() ->
        new FieldFormat(
            number, content, maxLength, matcher.group(2).length(), valueEncoding, lengthEncoding));
  }

  private static Encoding parseEncoding(YamlNode node, Encoding... permitted) {
    return node.parseConstant(node.getText(), List.of(permitted));
  }
}
