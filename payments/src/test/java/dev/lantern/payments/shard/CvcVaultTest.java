package dev.lantern.payments.shard;

import static dev.lantern.payments.shard.SimulatedShards.MERCHANT;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.lantern.payments.client.CvcClient;
import org.junit.jupiter.api.Test;

final class CvcVaultTest {
  private static final ByteString CARD = ByteString.copyFromUtf8("secret");
  private static final ByteString CVC = ByteString.copyFromUtf8("ciphertext");

  private final SimulatedShards cluster = new SimulatedShards(2);
  private final CvcClient client = cluster.queries.createCvcClient();

  CvcVaultTest() {
    keepCvc(CVC);
  }

  @Test
  void aCvcSurvivesATakeoverWithoutAJournalEntry() {
    assertThat(cluster.getCommandCount()).isZero();
    cluster.takeOver("b-store", /* keepsProposals= */ false);

    assertThat(findCvc(MERCHANT)).isEqualTo(CVC);
    assertThat(findCvc(MERCHANT + 1)).isEmpty();
  }

  @Test
  void aRestartLosesIt() {
    cluster.shards.forEach(TestShardGroup::restartFollower);
    cluster.takeOver("b-store", /* keepsProposals= */ false);

    assertThat(findCvc(MERCHANT)).isEmpty();
  }

  @Test
  void anErasureReachesEveryStore() {
    keepCvc(ByteString.EMPTY);
    assertThat(findCvc(MERCHANT)).isEmpty();
    cluster.takeOver("b-store", /* keepsProposals= */ false);

    assertThat(findCvc(MERCHANT)).isEmpty();
  }

  @Test
  void anUnusedCvcExpires() {
    cluster.runForSeconds(29 * 60);
    assertThat(findCvc(MERCHANT)).isEqualTo(CVC);
    cluster.runForSeconds(3 * 60);

    assertThat(findCvc(MERCHANT)).isEmpty();
  }

  @Test
  void anotherMerchantsFloodDoesNotEvictIt() {
    for (int index = 0; index < 210_000; index++) {
      client.keepCvc(MERCHANT + 1, ByteString.copyFromUtf8("card" + index), CVC);
      if (index % 10_000 == 0) {
        cluster.runForSeconds(1);
      }
    }
    client.keepCvc(MERCHANT + 2, CARD, CVC);
    cluster.runForSeconds(1);

    ByteString oldestCard = ByteString.copyFromUtf8("card0");
    ByteString oldestCvc =
        cluster.runQuery(
            (onResult, onTimeout) -> client.findCvc(MERCHANT + 1, oldestCard, onResult, onTimeout));
    assertThat(oldestCvc).isEmpty();
    assertThat(findCvc(MERCHANT)).isEqualTo(CVC);
    assertThat(findCvc(MERCHANT + 2)).isEqualTo(CVC);
  }

  private void keepCvc(ByteString cvc) {
    client.keepCvc(MERCHANT, CARD, cvc);
    cluster.runForSeconds(1);
  }

  private ByteString findCvc(int merchant) {
    return cluster.runQuery(
        (onResult, onTimeout) -> client.findCvc(merchant, CARD, onResult, onTimeout));
  }
}
