package dev.lantern.simulation;

import static dev.lantern.payments.acquirer.proto.AcquirerCall.KindCase.UPLOAD_BATCH_PART;
import static dev.lantern.simulation.AcquirerContract.ACQUIRER_NAME;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.lantern.payments.acquirer.proto.UploadBatchPartCall;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.settlement.proto.BatchPage;
import dev.lantern.payments.settlement.proto.ReadBatchPage;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A page of a batch covers 512 records, whatever their size. */
class LargeRecordBatchTest {
  private static final ByteString DETAILS = ByteString.copyFrom(new byte[8_192]);

  @Test
  void readsAPageInPiecesWithoutChangingTheUploadedParts() {
    SettlementFixture fixture =
        RecoveryScenarios.createFixture(
            AcquirerContract.B,
            Duration.ofHours(12),
            topology -> topology.getPaymentShardCount() == 1);
    for (int count = 1; count <= 1_200; count++) {
      fixture.submitOperation(
          Operation.newBuilder().setAmount(100).setCurrency("usd").setDetails(DETAILS));
      if (count % 100 == 0) {
        fixture.runFor(Duration.ofSeconds(2));
      }
    }

    fixture.closeBatch();

    fixture.checkSettlement();
    var request =
        ReadBatchPage.newBuilder()
            .setAcquirer(ACQUIRER_NAME)
            .setBatchId(1)
            .setFollowingPageCount(7)
            .setAllowsPartialPage(true);
    BatchPage response = fixture.callShard(1, request.build(), BatchPage.getDefaultInstance());
    assertThat(response.getNextCursor()).as("the records in about 1 MiB").isBetween(96L, 160L);
    assertThat(response.getFollowingPagesList()).isEmpty();
    assertThat(fixture.getSentCalls(UPLOAD_BATCH_PART))
        .map(sent -> listPageIndexes(sent.call().getUploadBatchPart()))
        .containsExactly(List.of(0L, 1L), List.of(2L));
  }

  private static List<Long> listPageIndexes(UploadBatchPartCall part) {
    return part.getItemsList().stream()
        .map(line -> References.getSequence(line.getReference()) / 512)
        .distinct()
        .toList();
  }
}
