package dev.lantern.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.payments.proto.FindOperation;
import dev.lantern.payments.proto.FindOperationResponse;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.Outcome;
import dev.lantern.payments.settlement.proto.ResolveException;
import dev.lantern.payments.settlement.proto.SettlementException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica of release 0.3.0 stores no transaction text, so none may before format 4. */
class OpaqueIdUpgradeTest {
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void storesTheTextOfAnAdoptedSaleOnlyAfterTheUpgrade(boolean isUpgraded) {
    SettlementFixture fixture =
        new SettlementFixture(
            1,
            Duration.ofHours(12),
            time -> List.of(AcquirerContract.B.createProfile(time, AcquirerContract.B.recovery)),
            cluster -> {
              cluster.getAcquirerLinks().useOpaqueIds();
              RollingUpgrade upgrade = new RollingUpgrade(cluster);
              if (isUpgraded) {
                upgrade.finishUpgrade();
              }
            });
    new LostHistory(fixture).sendSale();
    SettlementException lostSale = LostHistoryTest.searchGap(fixture).getFirst();
    var adoption =
        ResolveException.newBuilder().setAction(ResolveException.Action.ADOPT).setMerchant(1);

    assertThat(SettlementScenarios.resolveException(fixture, lostSale, adoption)).isEmpty();

    var query = FindOperation.newBuilder().setReference(lostSale.getTransaction().getReference());
    Operation sale =
        fixture
            .callShard(1, query.build(), FindOperationResponse.getDefaultInstance())
            .getView()
            .getOperation();
    String text = lostSale.getTransaction().getTransactionText();
    assertThat(text).isNotEmpty();
    assertThat(sale.getOutcome()).isEqualTo(Outcome.APPROVED);
    assertThat(sale.getDecision().getTransactionText()).isEqualTo(isUpgraded ? text : "");
  }
}
