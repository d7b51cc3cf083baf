package dev.lantern.sandbox.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.sandbox.verify.proto.LedgerPayment;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class InDoubtCallsTest {
  @Test
  void countsAPaymentThatIsStillPendingInTheLedger(@TempDir Path directory) throws IOException {
    Path history =
        Files.writeString(
            directory.resolve("history.jsonl"),
            """
            {"idempotency_key":"resolved","result":"approved"}
            {"idempotency_key":"open","result":"pending"}
            {"idempotency_key":"ordinary","result":"approved"}
            """);
    List<LedgerPayment> ledger =
        List.of(
            createPayment("resolved", "approved", 2),
            createPayment("open", "pending", 0),
            createPayment("ordinary", "approved", 1));

    assertThat(InDoubtCalls.computeFigures(ledger::forEach, List.of(history)))
        .containsEntry("in_doubt_final_in_call_percent", 50.0)
        .containsEntry("in_doubt_pending_in_call_percent", 50.0);
  }

  private static LedgerPayment createPayment(String key, String outcome, long decisionEpoch) {
    return LedgerPayment.newBuilder()
        .setIdempotencyKey(key)
        .setOutcome(outcome)
        .setIntentEpoch(1)
        .setEpoch(decisionEpoch)
        .build();
  }
}
