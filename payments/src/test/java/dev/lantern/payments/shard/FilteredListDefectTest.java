package dev.lantern.payments.shard;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import dev.lantern.payments.operation.BalanceChanges;
import dev.lantern.payments.payout.TransactionPages;
import dev.lantern.payments.proto.ListOperations;
import dev.lantern.payments.proto.ReadTransactions;
import dev.lantern.payments.proto.TransactionPage;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;
import org.opentest4j.MultipleFailuresError;

/**
 * Only a failure inside {@code assertAll} is expected, so a failed precondition fails the build.
 */
class FilteredListDefectTest {
  private static final int MERCHANT = 1;

  private final PayoutFixture fixture = new PayoutFixture();

  @Test
  @ExpectedToFail(
      value = "F187: a filtered list reads every transaction of the merchant",
      withExceptions = MultipleFailuresError.class)
  void listsOneCurrencyInAsFewRoundTripsAfterMoreSalesInAnother() {
    completeSales(500);
    int roundTripCount = countRoundTrips("eur");

    completeSales(1000);
    int laterRoundTripCount = countRoundTrips("eur");

    assertAll(() -> assertThat(laterRoundTripCount).isEqualTo(roundTripCount));
  }

  private void completeSales(int count) {
    for (int index = 0; index < count; index++) {
      assertThat(fixture.completeSale(MERCHANT, 100).getCurrency()).isEqualTo("usd");
    }
  }

  /** Reads the first page as a gateway does. No transaction may have {@code currency}. */
  private int countRoundTrips(String currency) {
    ReadTransactions request =
        ReadTransactions.newBuilder()
            .setCurrency(currency)
            .setQuery(
                ListOperations.newBuilder()
                    .setMerchant(MERCHANT)
                    .addAllListings(BalanceChanges.LISTINGS)
                    .setLimit(10))
            .build();
    for (int count = 1; ; count++) {
      TransactionPage page =
          TransactionPages.mergePages(
              request, fixture.callAllShards(request, TransactionPage.getDefaultInstance()));
      assertThat(page.getViewsList()).isEmpty();
      if (!page.hasResumeCursor()) {
        return count;
      }
      request = TransactionPages.createNextRequest(request, page);
    }
  }
}
