package dev.lantern.acquirer.iso;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lantern.acquirer.iso.dialect.Dialect;
import dev.lantern.acquirer.iso.dialect.DialectFile;
import dev.lantern.acquirer.iso.dialect.MessageKind;
import dev.lantern.acquirer.iso.wire.IsoMessage;
import dev.lantern.common.OperationException;
import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.embedded.EmbeddedChannel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each case is one line below {@code base: simulator}. */
final class DialectFileTest {
  private final Path file;

  DialectFileTest(@TempDir Path directory) {
    file = directory.resolve("host.yaml");
  }

  /** The message is an 0200 with field 2 of 12345 and field 39 of A1. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          framing: {length_bytes: 2} | 0015 30323030 4000000002000000 3035 3132333435 4131
          framing: {length_bytes: 2, length_encoding: bcd, length_includes_itself: true, header: 60 01} | 0025 6001 30323030 4000000002000000 3035 3132333435 4131
          framing: {length_encoding: ascii} | 30303231 30323030 4000000002000000 3035 3132333435 4131
          encoding: {type: bcd, digits: bcd, length: bcd} | 00000010 0200 4000000002000000 05 012345 4131
          encoding: {type: ebcdic, digits: ebcdic, text: ebcdic, length: ebcdic} | 00000015 f0f2f0f0 4000000002000000 f0f5 f1f2f3f4f5 c1f1
          encoding: {bitmap: ascii} | 0000001d 30323030 34303030303030303032303030303030 3035 3132333435 4131
          fields: {2: {format: n..19, encoding: bcd_left, length: binary}} | 00000012 30323030 4000000002000000 05 12345f 4131
          """)
  void encodesAndDecodesAsTheFileSays(String line, String expectedHex) throws IOException {
    var format = readDialect(line).format();

    ByteBuf frame =
        format.encodeFrame(new IsoMessage(format, 200).setField(2, "12345").setField(39, "A1"));

    assertThat(ByteBufUtil.hexDump(frame)).isEqualTo(expectedHex.replace(" ", ""));
    EmbeddedChannel channel = new EmbeddedChannel(format.getFraming().createFrameDecoder());
    channel.writeInbound(frame);
    IsoMessage decoded = format.decodeMessage(channel.readInbound());
    assertThat(decoded.getType() + " " + decoded.getField(2) + " " + decoded.getField(39))
        .isEqualTo("200 12345 A1");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      quoteCharacter = '`',
      textBlock =
          """
          framming: {}                                        | framming: unknown key
          framing: {length_bytes: 1}                          | expected a number from 2 to 4
          framing: {header: 60001}                            | in hexadecimal
          encoding: {text: bcd}                               | expected one of [ascii, ebcdic]
          fields: {4: n12x}                                   | expected a format such as
          fields: {2: n.19}                                   | exceeds its prefix
          fields: {43: {format: ans40, encoding: bcd}}        | bcd is only for the format n
          fields: {129: n1}                                   | from 2 to 128
          fields: {4: n12, 004: n12}                          | occurs twice
          time_zone: Mars                                     | expected a time zone
          codes: {approved: [00], declined: [00]}             | code 00 is also in codes.approved
          codes: {aproved: [00]}                              | got 'aproved'
          codes: {matched: [00]}                              | no result of sale
          read: {advice_code: {field: 63, pattern: "8402.."}} | exactly one group
          read: {advice_code: {field: 63, pattern: "("}}      | Unclosed group
          read: {transactions: 120}                           | needs rows.transaction
          rows: {total: "{currency}{charge_count}"}           | needs a width
          mac: {algorithm: md5}                               | expected one of [retail, aes_cmac, hmac_sha256]
          messages: {sale: {type: 200}}                       | expected four digits
          messages: {sale: {like: sale}}                      | in a cycle
          messages: {sale: {fields: {4: {amount}}}}           | {amount} needs quotation marks
          messages: {sale: {fields: {4: "{amont}"}}}          | got 'amont'
          messages: {sale: {fields: {4: "{amount"}}}          | a brace has no counterpart
          messages: {sale: {fields: {4: none}}}               | fields must contain {amount}
          messages: {sale: {fields: {11: "{reference}"}}}     | field=11 has invalid length=12
          messages: {sale: {fields: {18: "{descriptor}"}}}    | field=18 has an invalid character
          messages: {sale: {fields: {7: "{time}"}}}           | a time needs a pattern
          messages: {sale: {fields: {22: "{entry_mode}"}}}    | needs the name of an entry of tables
          messages: {sale: {fields: {64: "00"}}}              | reserved for the MAC
          messages: {sale: {match: [11]}}                     | match must contain {call_id} or {reference}
          messages: {reversal: {match: [11, 37]}}             | match must contain {call_id} or {call_stan}
          messages: {inquiry: {fields: {37: "{reference}"}, match: [37]}} | match must contain {call_id} or {call_stan}
          messages: {sale: {match: [37]}, inquiry: {type: 0200}} | sale has the same response type, so it must match the fields [59]
          messages: {sale: {match: [12]}}                     | fields lacks one of them
          messages: {sale: {read: {transaction_id: none}}}    | read lacks transaction_id
          messages: {reversal_by_id: {fields: {62: none}}}    | fields must contain {transaction_id}
          messages: {sale: none}                              | like: messages has no entry 'sale'
          tables: {entry_modes: {stored: none}}               | stored is required
          read: {amount: }                                    | needs quotation marks, or a value
          match: [59                                          | expected ',' or ']'
          """)
  void refusesAWrongFileWithItsLineAndTheCause(String line, String expectedCause) {
    assertThatThrownBy(() -> readDialect(line))
        .isInstanceOf(OperationException.class)
        .hasMessageContaining(expectedCause)
        .hasMessageContaining(
            expectedCause.startsWith("like") ? "simulator: line " : file + ": line 2: ");
  }

  @ParameterizedTest
  @CsvSource({"08, DECLINED", "00, APPROVED", "51, UNKNOWN", "41, DECLINED"})
  void letsAFileRedefineInheritedCodes(String code, Status expected) throws IOException {
    Dialect dialect = readDialect("codes: {expired_card: [08], insufficient_funds: none}");
    IsoMessage response =
        new IsoMessage(dialect.format(), 210).setField(39, code).setField(62, "7");

    assertThat(dialect.getMessage(MessageKind.SALE).readResult(response).getStatus())
        .isEqualTo(expected);
  }

  @Test
  void readsAFileAsWindowsSavesIt() throws IOException {
    Files.writeString(file, "\ufeffbase: simulator\r\nencoding: {text: EBCDIC}\r\n");

    assertThat(DialectFile.readDialect(file).format().getField(39).encoding())
        .hasToString("EBCDIC");
  }

  private Dialect readDialect(String line) throws IOException {
    return DialectFile.readDialect(Files.writeString(file, "base: simulator\n" + line));
  }
}
