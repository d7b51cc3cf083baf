package dev.lantern.sandbox.verify;

import dev.lantern.sandbox.verify.proto.BalanceRecord;
import dev.lantern.sandbox.verify.proto.PostingRecord;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Every file that the bank has received, and the ledger's postings and balances. */
public record PayoutInputs(
    List<Path> bankFiles,
    RecordSource<PostingRecord> postings,
    RecordSource<BalanceRecord> balances) {

  /** Returns null if the running sandbox in {@code directory} has no {@code outputDirectory}. */
  public static @Nullable PayoutInputs fromSandbox(Path directory, Path outputDirectory)
      throws IOException {
    if (!Files.isDirectory(outputDirectory)) {
      return null;
    }
    try (Stream<Path> files = Files.walk(outputDirectory)) {
      return new PayoutInputs(
          files.filter(file -> file.toString().endsWith(".xml")).sorted().toList(),
          RecordSources.fromCommand(
              PostingRecord.getDefaultInstance(), "payout", "postings", "--dir=" + directory),
          RecordSources.fromCommand(
              BalanceRecord.getDefaultInstance(), "payout", "balances", "--dir=" + directory));
    }
  }
}
