package dev.lantern.store.erasure;

import com.google.protobuf.ByteString;
import dev.lantern.common.config.ErasureSettings;
import dev.lantern.common.runtime.MessageTypes;
import dev.lantern.common.runtime.Topology;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.operation.Records;
import dev.lantern.payments.proto.ErasureMarks;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.RedactedCustomers;
import dev.lantern.payments.proto.ShardCommand;
import dev.lantern.replication.journal.EncodedEntries;
import dev.lantern.replication.segment.CorruptSegmentException;
import dev.lantern.replication.segment.SegmentFormat;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Searches files for data that should have left them. It judges each record by its age, not by a
 * horizon or a revision, so it also finds what a stalled schedule has left.
 */
public final class Inspection {
  /** The sequence numbers whose marks are read together. */
  static final int MARK_RANGE_LENGTH = 1 << 14;

  private static final int MAX_FINDING_COUNT = 100;

  /** Reads what a shard was asked to erase. */
  public interface MarkSource {
    /** Returns the marks and the card owners of {@link #MARK_RANGE_LENGTH} sequence numbers. */
    ErasureMarks readMarks(int shard, long firstSequence);

    RedactedCustomers readRedactedCustomers(int shard, long firstReference);
  }

  /** Passes one file's content to the check methods. */
  @FunctionalInterface
  public interface FileReader {
    void readFile() throws IOException;
  }

  private final ErasureSettings settings;
  private final RecordInspector recordInspector;

  /** What was due at this time must be gone. */
  private final long dueTimeMs;

  private final List<ErasureReport.Finding> findings = new ArrayList<>();
  private final Map<String, Long> problemCounts = new TreeMap<>();
  private long fileCount;
  private long recordCount;
  private long findingCount;

  public Inspection(ErasureSettings settings, MarkSource markSource, Instant now) {
    this.settings = settings;

    this.dueTimeMs = now.minus(settings.getDeadline()).toEpochMilli();
    this.recordInspector = new RecordInspector(settings, new ShardFacts(markSource), dueTimeMs);
  }

  /** Inspects a local file. One that is deleted meanwhile holds nothing. */
  public void inspectFile(Path path, FileReader reader) {
    inspectObject(
        path.toString(),
        () -> {
          try {
            reader.readFile();
          } catch (IOException e) {
            if (Files.exists(path)) {
              throw e;
            }
          }
        });
  }

  /** Inspects anything that {@code reader} reads. A failure to read it is a finding. */
  public void inspectObject(String name, FileReader reader) {
    fileCount++;
    problemCounts.clear();
    try {
      reader.readFile();
    } catch (IOException | UncheckedIOException | CorruptSegmentException e) {
      addProblem("cannot be inspected: " + e.getMessage());
    }
    if (!problemCounts.isEmpty() && ++findingCount <= MAX_FINDING_COUNT) {
      problemCounts.forEach((problem, count) ->
          findings.add(
              new ErasureReport.Finding(
                  name, count == 1 ? problem : problem + " (" + count + " times)")));
    }
  }

  public void checkSegment(byte[] file) {
    List<byte[]> records =
        Stream.of(SegmentFormat.decodeFile(file)).filter(Objects::nonNull).toList();
    records.forEach(this::checkRecord);
    if (settings.findRetention().orElse(null) instanceof Duration retention
        && records.stream()
            .map(Records::parseOperation)
            .allMatch(operation ->
                Operations.getDecidedAtMs(operation) < dueTimeMs - retention.toMillis())) {
      addProblem("holds only records that are past the retention");
    }
  }

  public void checkRecord(byte[] record) {
    recordCount++;
    Operation operation = Records.parseOperation(record);
    if (operation.getCreatedAtMs() >= dueTimeMs) {
      return;
    }
    if (recordInspector.hasOverdueCiphertext(operation)) {
      addProblem("holds an encrypted card or customer past its deadline");
    }
    if (recordInspector.hasOverdueDetails(operation)) {
      addProblem("holds redacted details past their deadline");
    }
  }

  /** An intent has no reference yet, and so no mark: none may outlive the deadline. */
  public void checkEntry(int shard, ByteString entry) {
    if (shard == Topology.SYSTEM_SHARD) {
      return;
    }
    for (ByteString encoded : EncodedEntries.decodeEntry(entry).getCommandsList()) {
      recordCount++;
      ShardCommand command = MessageTypes.parseMessage(ShardCommand.getDefaultInstance(), encoded);
      if (command.getTimeMs() < dueTimeMs && hasErasableData(command.getIntent().getRequest())) {
        addProblem("holds a journal command with a card or details from before the deadline");
      }
    }
  }

  /** For content that cannot be decoded, such as the old bytes of a reused file. */
  public void checkFileAge(Path path) throws IOException {
    if (isOverdue(path)) {
      addProblem("can hold cards or details, and was created before the deadline");
    }
  }

  /** Returns whether {@code path} has existed for longer than the deadline. */
  boolean isOverdue(Path path) throws IOException {
    BasicFileAttributes attributes = Files.readAttributes(path, BasicFileAttributes.class);
    return Math.min(attributes.creationTime().toMillis(), attributes.lastModifiedTime().toMillis())
        < dueTimeMs;
  }

  public ErasureReport createReport() {
    return new ErasureReport(
        settings.getDeadline().toSeconds(),
        fileCount,
        recordCount,
        findingCount,
        List.copyOf(findings));
  }

  private void addProblem(String problem) {
    problemCounts.merge(problem, 1L, Long::sum);
  }

  private static boolean hasErasableData(Operation operation) {
    return !operation.getEncryptedCard().isEmpty() || !operation.getDetails().isEmpty();
  }
}
