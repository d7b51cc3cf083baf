package dev.lantern.gateway.admin.settlement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.payments.acquirer.TransactionIds;
import dev.lantern.payments.acquirer.proto.AcquirerTransaction;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SettlementViewsTest {
  @ParameterizedTest
  @ValueSource(strings = {"42", "00042", "18446744073709551615", "TX-7/a"})
  void showsATransactionIdAsTheAcquirerGaveIt(String id) {
    long number = TransactionIds.toNumber(id);
    AcquirerTransaction transaction =
        AcquirerTransaction.newBuilder()
            .setTransactionId(number)
            .setTransactionText(TransactionIds.toText(id, number))
            .build();

    assertThat(SettlementViews.toView(transaction).transactionId()).isEqualTo(id);
  }
}
