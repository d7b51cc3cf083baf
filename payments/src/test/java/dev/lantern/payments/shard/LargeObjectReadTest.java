package dev.lantern.payments.shard;

import static dev.lantern.payments.shard.SimulatedShards.MERCHANT;
import static dev.lantern.payments.shard.SimulatedShards.createFollowUp;
import static dev.lantern.payments.shard.SimulatedShards.createSale;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.lantern.payments.acquirer.proto.AcquirerResult.Status;
import dev.lantern.payments.proto.ExportPage;
import dev.lantern.payments.proto.ListOperations;
import dev.lantern.payments.proto.Listing;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.OperationPage;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** List and export pages of objects with the largest metadata. */
final class LargeObjectReadTest {
  private static final ByteString DETAILS = ByteString.copyFrom(new byte[100_000]);
  private static final int MAX_PAGE_BYTES = 700_000;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void listPagesEndEarlyAndSkipNothing(boolean isOldestFirst) {
    SimulatedShards cluster = new SimulatedShards(4);
    List<Long> references = new ArrayList<>();
    for (int index = 0; index < 120; index++) {
      Operation sale = createSale("key" + index, 100);
      references.add(
          cluster
              .completeOperation(index % 3 == 0 ? sale : addDetails(sale))
              .getOperation()
              .getReference());
    }

    List<OperationPage> pages =
        cluster.listAllPages(
            ListOperations.newBuilder()
                .setMerchant(MERCHANT)
                .addListings(Listing.PAYMENTS)
                .setOldestFirst(isOldestFirst)
                .setLimit(100));

    assertThat(pages)
        .allMatch(page -> page.getSerializedSize() < MAX_PAGE_BYTES)
        .flatMap(OperationPage::getViewsList)
        .map(view -> view.getOperation().getReference())
        .isEqualTo(isOldestFirst ? references : references.reversed());
  }

  @Test
  void exportPagesStaySmallWithManyRefundsAndPendingPayments() {
    SimulatedShards cluster = new SimulatedShards(1);
    Operation payment = cluster.completeOperation(createSale("refunded", 100)).getOperation();
    for (int index = 0; index < 100; index++) {
      cluster.completeOperation(
          addDetails(createFollowUp(OperationKind.REFUND, "refund" + index, payment, 1)));
    }
    cluster.acquirers.nextStatus = () -> Status.UNKNOWN;
    for (int index = 0; index < 2_000; index++) {
      Operation sale = createSale("pending" + index, 100);
      var unused = cluster.startOperation(index < 20 ? addDetails(sale) : sale);
    }
    cluster.runForSeconds(3);

    List<ExportPage> pages = cluster.exportAllPages(1);

    assertThat(pages)
        .allMatch(page -> page.getSerializedSize() < MAX_PAGE_BYTES)
        .allMatch(page -> page.getOperationsCount() < 2_000)
        .flatMap(ExportPage::getOperationsList)
        .hasSize(2_101);
    assertThat(pages.getFirst().getFollowUps(0).getOperationsCount()).isEqualTo(100);
  }

  private static Operation addDetails(Operation request) {
    return request.toBuilder().setDetails(DETAILS).build();
  }
}
