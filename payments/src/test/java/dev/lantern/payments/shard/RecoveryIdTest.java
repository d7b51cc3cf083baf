package dev.lantern.payments.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.payments.operation.References;
import dev.lantern.payments.proto.Operation;
import org.junit.jupiter.api.Test;

/** Each recovery has one gap, whether or not a leader sees its hold. */
final class RecoveryIdTest {
  private final SimulatedShards cluster = new SimulatedShards(1);

  @Test
  void skipsSequencesBeforeTheFirstIntentOfATermThatStartsAfterTheHold() {
    cluster.recoveryId = 1;
    cluster.changeLeaders("b-store", false);

    assertThat(getSequenceOfSale("first")).isGreaterThan(1L << 31);
  }

  @Test
  void skipsSequencesOnceHoweverManyTermsTheHoldHas() {
    cluster.recoveryId = 1;
    cluster.isRecoveryHold = true;
    for (int term = 0; term < 4; term++) {
      cluster.changeLeaders(SimulatedShards.STORES.get(term % 2), true);
      cluster.runForSeconds(20);
      cluster.shards.getFirst().restartFollower();
    }
    cluster.isRecoveryHold = false;

    assertThat(getSequenceOfSale("first")).isBetween(1L << 31, 1L << 32);
  }

  @Test
  void skipsSequencesForEachRecoveryOfOneTerm() {
    cluster.recoveryId = 1;
    cluster.runForSeconds(1);
    long firstSequence = getSequenceOfSale("first");
    cluster.recoveryId = 2;
    cluster.runForSeconds(1);

    assertThat(getSequenceOfSale("second")).isGreaterThan(firstSequence + (1L << 31));
  }

  @Test
  void auditsMerchantsWhoseNumbersFollowSkips() {
    for (int merchant : new int[] {1, 400_000_000, 999_999_999}) {
      cluster.completeOperation(
          SimulatedShards.createSale("sale", 1_000).toBuilder().setMerchant(merchant).build());
    }

    assertThat(cluster.auditShard(1)).allMatch(report -> report.getViolationsCount() == 0);
  }

  private long getSequenceOfSale(String key) {
    Operation sale =
        cluster.completeOperation(SimulatedShards.createSale(key, 1_000)).getOperation();
    return References.getSequence(sale.getReference());
  }
}
