package dev.lantern.sandbox.bench;

import static dev.lantern.sandbox.load.LoadReport.computePercent;

import dev.lantern.sandbox.history.HistoryReader;
import dev.lantern.sandbox.history.proto.Cause;
import dev.lantern.sandbox.history.proto.Exchange;
import dev.lantern.sandbox.history.proto.Operation;
import dev.lantern.sandbox.verify.RecordSource;
import dev.lantern.sandbox.verify.proto.LedgerPayment;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What merchants got in the calls that submitted the payments which a takeover left in doubt. */
public final class InDoubtCalls {
  private final Set<String> inDoubtKeys = new HashSet<>();
  private long finalCount;
  private long pendingCount;
  private long errorCount;

  private InDoubtCalls() {}

  /** Returns the shares of these calls that ended in a final response, a 202 and an error. */
  public static Map<String, Object> computeFigures(
      RecordSource<LedgerPayment> ledger, List<Path> historyFiles) throws IOException {
    InDoubtCalls calls = new InDoubtCalls();
    ledger.readRecords(payment -> {
      // An export can precede the last decisions, whose calls are the ones that ended with 202.
      if (ResolutionAnalysis.wasInDoubt(payment) || payment.getOutcome().equals("pending")) {
        calls.inDoubtKeys.add(payment.getIdempotencyKey());
      }
    });
    for (Path file : historyFiles) {
      HistoryReader.readExchanges(file, calls::addExchange);
    }
    long callCount = calls.finalCount + calls.pendingCount + calls.errorCount;
    Map<String, Object> figures = new LinkedHashMap<>();
    figures.put("in_doubt_final_in_call_percent", computePercent(calls.finalCount, callCount));
    figures.put("in_doubt_pending_in_call_percent", computePercent(calls.pendingCount, callCount));
    figures.put("in_doubt_error_in_call_percent", computePercent(calls.errorCount, callCount));
    return figures;
  }

  private void addExchange(Exchange exchange) {
    if (exchange.getCause() == Cause.FIRST_ATTEMPT
        && exchange.getOperation() == Operation.AUTHORIZE
        && !exchange.getProbe()
        && inDoubtKeys.contains(exchange.getIdempotencyKey())) {
      switch (exchange.getResult()) {
        case APPROVED, DECLINED, FAILED -> finalCount++;
        case PENDING -> pendingCount++;
        case NO_RESPONSE, REFUSED, REJECTED, INVALID, UNRECOGNIZED -> errorCount++;
      }
    }
  }
}
