package dev.lantern.cli.merchant;

import dev.lantern.common.OperationException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Function;
import org.apache.commons.io.ByteOrderMark;
import org.apache.commons.io.input.BOMInputStream;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The file of an import, and its encoding. */
final class CsvFileOptions {
  private static final long MAX_FILE_BYTES = 100 << 20;

  @Parameters(paramLabel = "CSV", description = "The file to import.")
  private Path csvFile = Path.of("");

  @Option(
      names = "--encoding",
      paramLabel = "NAME",
      description = "The encoding of a file without a byte order mark. Default: UTF-8.")
  private Charset encoding = StandardCharsets.UTF_8;

  Path getFile() {
    return csvFile;
  }

  /** Passes the file's text to {@code parser}, and adds the file's name to its errors. */
  <T> T parseFile(Function<String, T> parser) throws IOException {
    if (!Files.isRegularFile(csvFile) || Files.size(csvFile) > MAX_FILE_BYTES) {
      throw new OperationException(csvFile + " must be an existing file of at most 100 MiB");
    }
    try (BOMInputStream input =
        BOMInputStream.builder()
            .setPath(csvFile)
            .setByteOrderMarks(ByteOrderMark.UTF_8, ByteOrderMark.UTF_16LE, ByteOrderMark.UTF_16BE)
            .get()) {
      Charset charset =
          Charset.forName(input.hasBOM() ? input.getBOMCharsetName() : encoding.name());
      return parser.apply(
          charset.newDecoder().decode(ByteBuffer.wrap(input.readAllBytes())).toString());
    } catch (CharacterCodingException e) {
      throw new OperationException(
          "%s is not %s text: save it as CSV UTF-8, or name its encoding, such as --encoding windows-1252"
              .formatted(csvFile, encoding));
    } catch (OperationException e) {
      throw new OperationException(csvFile + ": " + e.getMessage());
    }
  }
}
