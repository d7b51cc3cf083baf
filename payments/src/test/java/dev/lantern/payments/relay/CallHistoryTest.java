package dev.lantern.payments.relay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.lantern.payments.operation.References;
import org.junit.jupiter.api.Test;

final class CallHistoryTest {
  private final CallHistory history = new CallHistory(2);

  @Test
  void claimsAReferenceOnceHoweverOldItIs() {
    assertThat(tryClaim(1, 10)).isTrue();

    for (int period = 0; period < 5; period++) {
      assertThat(tryClaim(1, 10)).as("period=%d", period).isFalse();
      history.dropOldReferences();
    }
  }

  @Test
  void claimsAnOvertakenReferenceUntilAHigherOneOfItsShardIsDropped() {
    assertThat(tryClaim(1, 10)).isTrue();
    history.dropOldReferences();
    assertThat(tryClaim(1, 9)).isTrue();

    history.dropOldReferences();

    assertThat(tryClaim(1, 8)).isFalse();
    assertThat(tryClaim(1, 11)).isTrue();
    assertThat(tryClaim(2, 8)).isTrue();
  }

  @Test
  void claimsNoReferenceOfAnUnknownShard() {
    assertThat(tryClaim(3, 1)).isFalse();
  }

  private boolean tryClaim(int shard, long sequence) {
    return history.tryClaimReference(References.createReference(shard, sequence));
  }
}
