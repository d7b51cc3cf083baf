package dev.lantern.cli.payout;

import dev.lantern.common.DurableFiles;
import dev.lantern.common.OperationException;
import dev.lantern.common.money.Currencies;
import dev.lantern.common.node.DataDirectoryLock;
import dev.lantern.common.security.Secrets;
import dev.lantern.payments.payout.PayoutFiles;
import dev.lantern.payments.proto.PayoutRun;
import dev.lantern.payments.proto.RunRecord;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.jspecify.annotations.Nullable;

/**
 * The output directory. A run's file is staged in {@code records/}, and moves to the top only after
 * its record is durable. The operator may then remove it, and it is never written again.
 */
final class PayoutDirectory implements PayoutFiles {
  private static final Pattern RECORD_NAME = Pattern.compile("run-(\\d{6,9})\\.record");
  private static final String PERMISSIONS = "rw-r-----";

  /** What {@code lantern payout run} prints for a run. {@code totals} is by currency. */
  record RunSummary(int run, int payoutCount, Map<String, String> totals, @Nullable String file) {}

  private final Path directory;
  private final Path recordDirectory;
  private final Consumer<RunSummary> onPublished;

  /** Opens {@code directory}, and finishes a publication that a crash has interrupted. */
  PayoutDirectory(Path directory, Consumer<RunSummary> onPublished) throws IOException {
    this.directory = directory;
    this.recordDirectory = Files.createDirectories(getRecordDirectory(directory));
    this.onPublished = onPublished;
    for (int runId : listRunIds()) {
      if (Files.exists(getStagedFile(runId))) {
        releaseFile(readRecord(runId));
      }
    }
  }

  static Path getRecordDirectory(Path directory) {
    return directory.resolve("records");
  }

  /**
   * Throws if {@code directory} is another cluster's. It is opened once a day, and so can miss the
   * time in which {@code ca.crt} has two authorities. The random id in the cluster's last run then
   * proves whose it is.
   */
  static void bindToCluster(
      Path directory, DataDirectoryLock lock, Secrets secrets, PayoutRun lastRun)
      throws IOException {
    if (!lastRun.getDirectoryId().isEmpty()
        && readDirectoryId(getRecordDirectory(directory))
            .equals(Optional.of(lastRun.getDirectoryId()))) {
      lock.recordAuthorities(secrets);
    } else {
      lock.bindToCluster(secrets);
    }
  }

  @Override
  public Optional<String> findDirectoryId() {
    return readDirectoryId(recordDirectory);
  }

  private static Optional<String> readDirectoryId(Path recordDirectory) {
    Path file = recordDirectory.resolve("directory-id");
    try {
      return Files.exists(file) ? Optional.of(Files.readString(file).strip()) : Optional.empty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  @Override
  public String createDirectoryId() {
    Optional<String> storedId = findDirectoryId();
    if (storedId.isPresent()) {
      return storedId.get();
    }
    String id = UUID.randomUUID().toString();
    try {
      DurableFiles.replaceFile(
          recordDirectory.resolve("directory-id"),
          id.getBytes(StandardCharsets.UTF_8),
          PERMISSIONS);
      DurableFiles.syncPath(directory);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return id;
  }

  @Override
  public List<Integer> listRunIds() {
    try (Stream<Path> files = Files.list(recordDirectory)) {
      return files
          .map(file -> RECORD_NAME.matcher(file.getFileName().toString()))
          .filter(Matcher::matches)
          .map(name -> Integer.parseInt(name.group(1)))
          .sorted()
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Gzip has a length and a checksum, so a damaged record is refused. */
  @Override
  public RunRecord readRecord(int runId) {
    Path file = getRecordFile(runId);
    try (InputStream input = new GZIPInputStream(Files.newInputStream(file))) {
      return RunRecord.parseFrom(input.readAllBytes());
    } catch (IOException e) {
      throw new OperationException("Cannot read " + file + ": " + e.getMessage(), e);
    }
  }

  @Override
  public void publishRun(RunRecord record) {
    int runId = record.getRun().getId();
    try {
      // A history that a restore has lost can have staged other content under this id.
      Files.deleteIfExists(getStagedFile(runId));
      if (CreditTransferWriter.hasTransfers(record)) {
        Path stagedFile =
            Files.createFile(
                getStagedFile(runId),
                PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(PERMISSIONS)));
        try (OutputStream output = Files.newOutputStream(stagedFile)) {
          CreditTransferWriter.writeMessage(record, output);
        }
        DurableFiles.syncPath(stagedFile);
      }
      DurableFiles.syncPath(recordDirectory);
      ByteArrayOutputStream compressed = new ByteArrayOutputStream();
      try (OutputStream output = new GZIPOutputStream(compressed)) {
        record.writeTo(output);
      }
      DurableFiles.replaceFile(getRecordFile(runId), compressed.toByteArray(), PERMISSIONS);
      releaseFile(record);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void releaseFile(RunRecord record) throws IOException {
    int runId = record.getRun().getId();
    String fileName = null;
    if (CreditTransferWriter.hasTransfers(record)) {
      Path file = directory.resolve("payouts-%06d.xml".formatted(runId));
      Files.move(getStagedFile(runId), file, StandardCopyOption.ATOMIC_MOVE);
      DurableFiles.syncPath(directory);
      DurableFiles.syncPath(recordDirectory);
      fileName = file.toString();
    }
    Map<String, Long> sums = new HashMap<>();
    record
        .getOrdersList()
        .forEach(order -> sums.merge(order.getCurrency(), order.getAmount(), Math::addExact));
    Map<String, String> totals = new TreeMap<>();
    sums.forEach(
        (currency, sum) -> totals.put(currency, Currencies.formatMajorUnits(sum, currency)));
    onPublished.accept(new RunSummary(runId, record.getOrdersCount(), totals, fileName));
  }

  private Path getRecordFile(int runId) {
    return recordDirectory.resolve("run-%06d.record".formatted(runId));
  }

  private Path getStagedFile(int runId) {
    return recordDirectory.resolve("run-%06d.staged".formatted(runId));
  }
}
