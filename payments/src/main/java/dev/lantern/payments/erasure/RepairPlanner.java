package dev.lantern.payments.erasure;

import dev.lantern.payments.customer.CustomerTable;
import dev.lantern.payments.operation.Operations;
import dev.lantern.payments.operation.Records;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.proto.ErasureCommand;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.payments.proto.RepairStep;
import dev.lantern.replication.segment.SegmentedStorage;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Plans the marks and index entries that the records of format 4 lack. */
public record RepairPlanner(SegmentedStorage storage, ErasureTable table) {
  private static final int RECORDS_PER_STEP = 256;
  private static final Pattern BROWSER_STEP_KEY =
      Pattern.compile("\\x00ccard[0-9a-f]+browser-[0-9a-f]{64}");

  /**
   * Returns the command for a few records from {@code firstSequence}. It stops before a browser's
   * card that has no customer and was created after {@code tokenCutoffMs}.
   *
   * @param pendingOperations have no record yet
   */
  public ErasureCommand planStep(
      long firstSequence, Stream<Operation> pendingOperations, long tokenCutoffMs) {
    long repairEnd = table.getState().getRepairEnd();
    NavigableMap<Long, Operation> operations = new TreeMap<>();
    storage.scanRecords(
        firstSequence,
        (sequence, record) ->
            sequence < repairEnd
                && operations.put(sequence, Records.parseOperation(record)) == null
                && operations.size() < RECORDS_PER_STEP);
    long endSequence = operations.size() < RECORDS_PER_STEP ? repairEnd : operations.lastKey() + 1;
    pendingOperations.forEach(pending -> {
      long sequence = References.getSequence(pending.getReference());
      if (sequence >= firstSequence && sequence < endSequence) {
        operations.put(sequence, pending);
      }
    });
    ErasureCommand.Builder command = ErasureCommand.newBuilder();
    command.getRepairBuilder().setNextSequence(endSequence);
    for (Operation operation : operations.values()) {
      if (!tryPlanRecord(operation, tokenCutoffMs, command)) {
        command
            .getRepairBuilder()
            .setNextSequence(References.getSequence(operation.getReference()));
        break;
      }
    }
    return command.build();
  }

  private boolean tryPlanRecord(
      Operation operation, long tokenCutoffMs, ErasureCommand.Builder command) {
    long sequence = References.getSequence(operation.getReference());
    if (operation.hasRevision()
        && table.getMark(sequence).getRedactedAtMs() == operation.getCreatedAtMs()) {
      command.getRepairBuilder().addLateRevisionSequences(sequence);
    }
    if (RecordErasure.savesStoredCard(operation) && !Operations.isUnsuccessful(operation)) {
      command.addCardSequences(sequence);
    } else if (RecordErasure.isCaptureWithMetadata(operation)
        && operation.getOutcome() != Outcome.APPROVED) {
      command
          .getRepairBuilder()
          .addCaptures(
              RepairStep.Capture.newBuilder()
                  .setPaymentSequence(References.getSequence(operation.getPaymentReference()))
                  .setSequence(sequence)
                  .setIsFailed(Operations.isUnsuccessful(operation)));
    } else if (isUnflaggedToken(operation)
        && new CustomerTable(storage).getCardOwner(operation.getReference()) == 0) {
      if (operation.getCreatedAtMs() >= tokenCutoffMs) {
        return false;
      }
      command.addRedactedSequences(sequence);
    }
    return true;
  }

  /**
   * Returns whether release 0.4.0 stored {@code operation} for a browser's confirmation of a
   * SetupIntent. The key of that step ends with the request's isolated idempotency key.
   */
  public static boolean isUnflaggedToken(Operation operation) {
    return operation.getKind() == OperationKind.PAYMENT_METHOD
        && !operation.getIsToken()
        && BROWSER_STEP_KEY.matcher(operation.getIdempotencyKey().toStringUtf8()).matches();
  }
}
