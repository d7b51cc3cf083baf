package dev.lantern.sandbox.verify;

import dev.lantern.sandbox.history.FaultLog;
import dev.lantern.sandbox.history.FaultRecord;
import dev.lantern.sandbox.history.proto.Exchange;
import dev.lantern.sandbox.verify.proto.AcquirerRecord;
import dev.lantern.sandbox.verify.proto.ExceptionRecord;
import dev.lantern.sandbox.verify.proto.LedgerPayment;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The three independent records of a run, its settlement exceptions and its faults. See {@link
 * RecordSources}.
 *
 * @param isSettled whether {@code settlement close} has returned since the last payment
 * @param payouts null if no payout was run
 */
public record VerificationInputs(
    RecordSource<Exchange> history,
    RecordSource<AcquirerRecord> acquirerRecords,
    RecordSource<LedgerPayment> ledger,
    RecordSource<ExceptionRecord> exceptions,
    List<FaultRecord> faults,
    boolean isSettled,
    @Nullable PayoutInputs payouts) {

  /** Returns the records of the running sandbox in {@code directory}. */
  public static VerificationInputs fromSandbox(
      Path directory, List<Path> historyFiles, boolean isSettled) throws IOException {
    return new VerificationInputs(
        RecordSources.fromHistoryFiles(historyFiles),
        RecordSources.fromAcquirerLog(directory),
        RecordSources.fromLedgerExport(directory),
        RecordSources.fromExceptions(directory),
        FaultLog.read(directory.resolve(FaultLog.FILE_NAME)),
        isSettled,
        PayoutInputs.fromSandbox(directory, directory.resolve("payouts")));
  }
}
