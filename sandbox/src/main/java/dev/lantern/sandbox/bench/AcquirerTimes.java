package dev.lantern.sandbox.bench;

import dev.lantern.sandbox.history.proto.Exchange;
import dev.lantern.sandbox.verify.RecordSource;
import dev.lantern.sandbox.verify.proto.AcquirerRecord;
import dev.lantern.sandbox.verify.proto.LedgerPayment;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;

/**
 * Each payment's time at its acquirer, by the acquirer's own record. {@code Server-Timing} is
 * absent from a replay, and includes the stalls of the gateway that measured it.
 */
final class AcquirerTimes {
  private final Map<String, Long> timesUsByPaymentId = new HashMap<>();

  /** Keeps the authorizations that an acquirer received from {@code fromMs} on and answered. */
  AcquirerTimes(
      RecordSource<AcquirerRecord> acquirerRecords, RecordSource<LedgerPayment> ledger, long fromMs)
      throws IOException {
    Map<String, Long> timesUsByReference = new HashMap<>();
    acquirerRecords.readRecords(call -> {
      if (call.getEvent().equals("authorization")
          && call.getReceivedAtMs() >= fromMs
          && call.getRespondedAtMs() > 0) {
        timesUsByReference.putIfAbsent(
            call.getAcquirer() + call.getReference(),
            1000 * (call.getRespondedAtMs() - call.getReceivedAtMs()));
      }
    });
    ledger.readRecords(payment -> {
      Long timeUs = timesUsByReference.remove(payment.getAcquirer() + payment.getReference());
      if (timeUs != null) {
        timesUsByPaymentId.put(payment.getId(), timeUs);
      }
    });
  }

  /** Returns {@code exchange} with its acquirer's recorded time, or unchanged without a record. */
  Exchange replaceAcquirerTime(Exchange exchange) {
    Long timeUs = timesUsByPaymentId.get(exchange.getObjectId());
    return timeUs == null ? exchange : exchange.toBuilder().setAcquirerTimeUs(timeUs).build();
  }
}
