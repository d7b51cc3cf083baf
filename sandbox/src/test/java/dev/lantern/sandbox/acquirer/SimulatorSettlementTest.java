package dev.lantern.sandbox.acquirer;

import static dev.lantern.sandbox.acquirer.Calls.CARD;
import static dev.lantern.sandbox.acquirer.Calls.createAuthorization;
import static dev.lantern.sandbox.acquirer.Calls.createBatchInquiry;
import static dev.lantern.sandbox.acquirer.Calls.createClose;
import static dev.lantern.sandbox.acquirer.Calls.createInquiry;
import static dev.lantern.sandbox.acquirer.Calls.createItem;
import static dev.lantern.sandbox.acquirer.Calls.createListing;
import static dev.lantern.sandbox.acquirer.Calls.createOperation;
import static dev.lantern.sandbox.acquirer.Calls.createReport;
import static dev.lantern.sandbox.acquirer.Calls.createReversal;
import static dev.lantern.sandbox.acquirer.Calls.createSale;
import static dev.lantern.sandbox.acquirer.Calls.createTotal;
import static dev.lantern.sandbox.acquirer.Calls.createUpload;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import dev.lantern.payments.acquirer.AcquirerPort;
import dev.lantern.payments.acquirer.AcquirerReferences;
import dev.lantern.payments.acquirer.proto.AcquirerCall;
import dev.lantern.payments.acquirer.proto.AcquirerOperation;
import dev.lantern.payments.acquirer.proto.AcquirerResult;
import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import dev.lantern.payments.acquirer.proto.AcquirerTransaction;
import dev.lantern.sandbox.acquirer.AcquirerEvent.Type;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Batches, cutoffs and the records, each on simulators with an empty history. */
final class SimulatorSettlementTest {
  private static final long BATCH_ID = 7;

  @SuppressWarnings("NullAway.Init")
  private AcquirerFixture fixture;

  @BeforeEach
  void startFixture(@TempDir Path directory) throws IOException {
    fixture = new AcquirerFixture(directory, 0);
  }

  @AfterEach
  void stopFixture() throws IOException {
    fixture.close();
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "c"})
  void settlesOnlyListedItemsOnceUnderTerminalCapture(String acquirer) {
    AcquirerOperation listed = createOperation();
    AcquirerOperation unlisted = createOperation();
    long listedId = fixture.obtainApproval(acquirer, createSale(listed));
    fixture.obtainApproval(acquirer, createSale(unlisted));
    AcquirerCall.Builder upload = createUpload(BATCH_ID, 3, List.of(createItem(listed, listedId)));
    AcquirerCall.Builder close = createClose(BATCH_ID, 1, createTotal(1));

    assertThat(fixture.getStatus(acquirer, close)).isEqualTo(Status.TOTALS_MISMATCH);
    assertThat(fixture.getStatus(acquirer, upload)).isEqualTo(Status.OK);
    assertThat(fixture.getStatus(acquirer, upload)).isEqualTo(Status.OK);
    assertThat(fixture.sendCall(acquirer, createBatchInquiry(BATCH_ID)))
        .returns(Status.NOT_FOUND, AcquirerResult::getStatus)
        .matches(result -> result.getAcquirerTimeMs() >= listed.getCreatedAtMs());
    assertThat(fixture.getStatus(acquirer, close)).isEqualTo(Status.OK);
    assertThat(fixture.getStatus(acquirer, upload)).isEqualTo(Status.DUPLICATE);
    assertThat(fixture.getStatus(acquirer, close)).isEqualTo(Status.DUPLICATE);

    assertThat(fixture.findEvents(Type.SETTLED, listed))
        .extracting(AcquirerEvent::transactionId, AcquirerEvent::batchId)
        .containsExactly(tuple(listedId, BATCH_ID));
    assertThat(fixture.findEvents(Type.SETTLED, unlisted)).isEmpty();
    assertThat(fixture.sendCall(acquirer, createReport(BATCH_ID, 0, 10)).getTransactionsList())
        .extracting(AcquirerTransaction::getTransactionId, AcquirerTransaction::getFee)
        .containsExactly(tuple(listedId, acquirer.equals("a") ? 150L : 170L));
    assertThat(fixture.getStatus(acquirer, createListing(0, 10)))
        .isEqualTo(acquirer.equals("a") ? Status.OK : Status.REJECTED);
  }

  /** Acquirer e speaks ISO 8583, whose field has 12 characters, and d speaks JSON. */
  @ParameterizedTest
  @CsvSource({"e, ZZZZZZZZZZZZ", "d, ZZZZZZZZZZZZ", "d, 3000000000000"})
  void reversesListedTransactionWithForeignReference(String acquirer, String reference) {
    AcquirerOperation sale =
        createOperation().toBuilder().setReference(Long.parseUnsignedLong(reference, 36)).build();
    fixture.obtainApproval(acquirer, createSale(sale));
    AcquirerTransaction listed =
        fixture.sendCall(acquirer, createListing(0, 10)).getTransactions(0);
    AcquirerOperation stray =
        AcquirerOperation.newBuilder().setReference(listed.getReference()).build();

    assertThat(fixture.getStatus(acquirer, createReversal(stray, listed.getTransactionId())))
        .isEqualTo(Status.MATCHED);
  }

  @Test
  void recordsItemThatTwoBatchesList() {
    AcquirerOperation sale = createOperation();
    AcquirerTransaction item = createItem(sale, fixture.obtainApproval("b", createSale(sale)));

    for (long batchId : List.of(1L, 2L)) {
      fixture.sendCall("b", createUpload(batchId, 0, List.of(item)));
      fixture.sendCall("b", createClose(batchId, 1, createTotal(1)));
    }

    assertThat(fixture.findEvents(Type.SETTLED, sale)).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(strings = {"d", "e"})
  void settlesEverythingUnvoidedAtHostCutoff(String acquirer) {
    AcquirerOperation orphan = createOperation();
    AcquirerOperation voided = createOperation();
    AcquirerOperation uncaptured = createOperation();
    long orphanId = fixture.obtainApproval(acquirer, createSale(orphan));
    long voidedId = fixture.obtainApproval(acquirer, createSale(voided));
    fixture.sendCall(acquirer, createReversal(voided, voidedId));
    long uncapturedId = fixture.obtainApproval(acquirer, createAuthorization(uncaptured));

    fixture.setMode(acquirer, "cutoff");

    assertThat(fixture.getStatus(acquirer, createReversal(orphan, orphanId)))
        .isEqualTo(Status.ALREADY_SETTLED);
    assertThat(fixture.sendCall(acquirer, createListing(0, 10)).getTransactionsList())
        .extracting(AcquirerTransaction::getTransactionId, AcquirerTransaction::getIsSettled)
        .containsExactly(tuple(orphanId, true), tuple(uncapturedId, false));
    assertThat(fixture.sendCall(acquirer, createClose(BATCH_ID, 0, createTotal(1))).getTotalsList())
        .containsExactly(createTotal(1));
    assertThat(fixture.findEvents(Type.SETTLED, orphan)).hasSize(1);
    assertThat(fixture.findEvents(Type.SETTLED, voided)).isEmpty();
    assertThat(fixture.findEvents(Type.SETTLED, uncaptured)).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"d,OK,1", "e,TOTALS_MISMATCH,0"})
  void comparesHostTotalsOnlyAtAcquirerE(String acquirer, Status expected, int settledCount) {
    AcquirerOperation stray = createOperation();
    fixture.obtainApproval(acquirer, createSale(stray));

    assertThat(fixture.getStatus(acquirer, createClose(BATCH_ID, 0, createTotal(0))))
        .isEqualTo(expected);

    assertThat(fixture.findEvents(Type.SETTLED, stray)).hasSize(settledCount);
  }

  @ParameterizedTest
  @ValueSource(strings = {"a", "b"})
  void transfersPagesOfMaximumSize(String acquirer) {
    int pageSize = AcquirerPort.MAX_PAGE_SIZE;
    Stream.generate(() -> fixture.startCall(acquirer, createSale(createOperation())))
        .limit(pageSize + 1)
        .toList()
        .forEach(CompletableFuture::join);

    AcquirerResult first = fixture.sendCall(acquirer, createListing(0, pageSize));
    AcquirerResult last =
        fixture.sendCall(acquirer, createListing(first.getNextCursor(), pageSize));
    fixture.sendCall(acquirer, createUpload(BATCH_ID, 0, first.getTransactionsList()));
    fixture.sendCall(acquirer, createUpload(BATCH_ID, 1, last.getTransactionsList()));

    assertThat(List.of(first, last))
        .extracting(AcquirerResult::getTransactionsCount, AcquirerResult::getHasMore)
        .containsExactly(tuple(pageSize, true), tuple(1, false));
    assertThat(fixture.getStatus(acquirer, createClose(BATCH_ID, 2, createTotal(pageSize + 1))))
        .isEqualTo(Status.OK);
    assertThat(fixture.sendCall(acquirer, createListing(0, 1)).getTransactionsList()).isEmpty();
  }

  @Test
  void keepsStateAcrossRestart() throws IOException {
    AcquirerOperation settled = createOperation();
    AcquirerOperation blocked = createOperation();
    long settledId = fixture.obtainApproval("e", createSale(settled));
    fixture.sendCall("e", createClose(BATCH_ID, 0, createTotal(1)));
    fixture.sendCall("a", createReversal(blocked));

    fixture.restartSimulators();

    assertThat(fixture.obtainApproval("e", createInquiry(settled))).isEqualTo(settledId);
    assertThat(fixture.getStatus("e", createClose(BATCH_ID, 0, createTotal(1))))
        .isEqualTo(Status.DUPLICATE);
    assertThat(fixture.getStatus("a", createSale(blocked))).isEqualTo(Status.DECLINED);
  }

  @Test
  void printsRecordsAsJsonLinesWithoutCardNumber() throws IOException {
    AcquirerOperation sale = createOperation();
    String id = Long.toString(fixture.obtainApproval("e", createSale(sale)));
    fixture.sendCall("e", createInquiry(sale));
    fixture.sendCall("e", createClose(BATCH_ID, 0, createTotal(1)));
    Path directory = fixture.settings.recordDirectory();
    ByteArrayOutputStream output = new ByteArrayOutputStream();

    AcquirerLogCommand.writeLog(directory, output);

    String reference = AcquirerReferences.formatReference(sale.getReference());
    assertThat(output.toString(StandardCharsets.UTF_8).replaceAll("_ms\":\\d{13}", "_ms\":0"))
        .isEqualTo(
            """
            {"event":"authorization","acquirer":"e","reference":"REF","transaction_id":"ID",\
            "amount":10000,"currency":"usd","authorization_only":false,"approved":true,\
            "responded_at_ms":0,"received_at_ms":0}
            {"event":"inquiry","acquirer":"e","reference":"REF","rate_limited":false,\
            "received_at_ms":0}
            {"event":"settled","acquirer":"e","reference":"REF","transaction_id":"ID",\
            "amount":10000,"currency":"usd","batch_id":"7","received_at_ms":0}
            {"event":"batch_closed","acquirer":"e","batch_id":"7","received_at_ms":0}
            """
                .replace("ID", id)
                .replace("REF", reference));
    String file = Files.readString(directory.resolve("e.records"), StandardCharsets.ISO_8859_1);
    assertThat(file.contains(CARD)).isFalse();
  }
}
