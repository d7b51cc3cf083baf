package dev.lantern.sandbox.acquirer;

import dev.lantern.common.OperationException;
import dev.lantern.sandbox.acquirer.AcquirerEvent.Type;
import dev.lantern.sandbox.acquirer.Row.Flag;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;

/** Reads the simulators' records, whether or not the simulators are running. */
public final class AcquirerLog {
  /** The name of the record directory within a sandbox directory. */
  public static final String DIRECTORY_NAME = "acquirers";

  private AcquirerLog() {}

  /** Streams the events of one acquirer after another, each in the order of their occurrence. */
  public static void readEvents(Path recordDirectory, Consumer<AcquirerEvent> consumer) {
    for (AcquirerModel model : AcquirerModel.values()) {
      Path file = RowFile.getPath(recordDirectory, model);
      if (!Files.exists(file)) {
        throw new OperationException(file + " does not exist: no sandbox has run here");
      }
      try (RowFile rows = RowFile.openForReading(recordDirectory, model)) {
        for (int index = 1; index < rows.getEndIndex(); index++) {
          consumer.accept(toEvent(model, rows, rows.getRow(index)));
        }
      } catch (IOException e) {
        throw new OperationException("Cannot read " + file, e);
      }
    }
  }

  private static AcquirerEvent toEvent(AcquirerModel model, RowFile rows, Row row) {
    Type type = row.getType();
    boolean isOperation = type == Type.AUTHORIZATION || type == Type.CAPTURE || type == Type.REFUND;
    String fault = row.hasFlag(Flag.REJECTED) ? "rejected" : "server_error";
    long originalId = rows.toTransactionId(row.getOriginalIndex());
    return new AcquirerEvent(
        type,
        model.getName(),
        row.getReference(),
        isOperation ? rows.toTransactionId(row.getIndex()) : originalId,
        isOperation ? originalId : 0,
        row.getAmount(),
        row.getCurrency(),
        row.hasFlag(Flag.APPROVED),
        row.hasFlag(Flag.AUTHORIZATION_ONLY),
        row.hasFlag(Flag.MATCHED),
        type == Type.REVERSAL && row.hasFlag(Flag.PARTIAL),
        row.hasFlag(Flag.RATE_LIMITED),
        row.isUnprocessed() ? fault : "",
        isOperation ? 0 : row.getBatchId(),
        row.getReceivedAtMs(),
        row.getRespondedAtMs(),
        row.getCardUse());
  }
}
