package dev.lantern.cli.acquirer.host;

import com.solab.iso8583.IsoMessage;
import com.solab.iso8583.IsoType;
import com.solab.iso8583.MessageFactory;
import com.solab.iso8583.parse.FieldParseInfo;
import java.io.IOException;
import java.text.ParseException;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;

/** The host's messages, which j8583 encodes and parses. */
final class HostMessages {
  static final int TPDU_LENGTH = 5;

  private static final String CODE_PAGE = "Cp037";
  private static final List<Integer> REQUEST_TYPES =
      List.of(0x100, 0x200, 0x220, 0x400, 0x401, 0x500, 0x600, 0x800, 0x810);

  private final Map<Integer, FieldParseInfo> fields = new HashMap<>();
  private final MessageFactory<IsoMessage> factory = new MessageFactory<>();

  HostMessages() {
    defineFields(IsoType.LLBCDBIN, 0, 2);
    defineFields(IsoType.NUMERIC, 2, 25);
    defineFields(IsoType.NUMERIC, 3, 22, 49, 70);
    defineFields(IsoType.NUMERIC, 4, 13, 14, 18);
    defineFields(IsoType.NUMERIC, 6, 3, 11, 12);
    defineFields(IsoType.NUMERIC, 10, 7, 74, 76);
    defineFields(IsoType.NUMERIC, 12, 4);
    defineFields(IsoType.NUMERIC, 16, 86, 88);
    defineFields(IsoType.NUMERIC, 42, 90);
    defineFields(IsoType.ALPHA, 2, 39);
    defineFields(IsoType.ALPHA, 6, 38);
    defineFields(IsoType.ALPHA, 8, 41);
    defineFields(IsoType.ALPHA, 12, 37);
    defineFields(IsoType.ALPHA, 15, 42);
    defineFields(IsoType.ALPHA, 40, 43);
    defineFields(IsoType.LLVAR, 0, 44);
    defineFields(IsoType.LLLVAR, 0, 48, 60, 61, 62, 63);
    defineFields(IsoType.LLLLVAR, 0, 120);
    defineFields(IsoType.BINARY, 8, 64, 128);
    factory.setCharacterEncoding(CODE_PAGE);
    factory.setBinaryHeader(true);
    factory.setBinaryFields(true);
    REQUEST_TYPES.forEach(type -> factory.setParseMap(type, fields));
  }

  /** Returns the value of a field, with its leading zeros; an empty string if it is absent. */
  static String getText(IsoMessage message, int number) {
    return message.hasField(number) ? message.getField(number).toString() : "";
  }

  IsoMessage parseMessage(byte[] frame) throws IOException, ParseException {
    return factory.parseMessage(frame, TPDU_LENGTH, true);
  }

  /** Returns the TPDU and the message. With {@code hasMac}, its last eight bytes are zeros. */
  byte[] encodeMessage(int type, Map<Integer, String> values, boolean hasMac) {
    IsoMessage message = factory.newMessage(type);
    message.setBinaryIsoHeader(HexFormat.of().parseHex("6000000017"));
    values.forEach((number, value) -> {
      FieldParseInfo field = Objects.requireNonNull(fields.get(number));
      message.setValue(number, value, field.getType(), field.getLength());
    });
    if (hasMac) {
      boolean isExtended = values.keySet().stream().anyMatch(number -> number > 64);
      message.setValue(isExtended ? 128 : 64, new byte[8], IsoType.BINARY, 8);
    }
    return message.writeData();
  }

  private void defineFields(IsoType type, int length, int... numbers) {
    IntStream.of(numbers)
        .forEach(number ->
            fields.put(number, FieldParseInfo.getInstance(type, length, CODE_PAGE, false)));
  }
}
