package dev.lantern.gateway.objects;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lantern.common.security.CardKeyRing;
import dev.lantern.gateway.card.CardCipher;
import dev.lantern.gateway.proto.CustomerDetails;
import dev.lantern.payments.proto.Operation;
import dev.lantern.replication.cluster.LocalSettings;
import dev.lantern.replication.proto.ClusterView;
import dev.lantern.replication.proto.NodeSettings;
import java.util.Arrays;
import java.util.Map;
import javax.crypto.SecretKey;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.Test;

/** A customer was stored under card key 2 in epoch 5. */
final class ForgottenKeyTest {
  private static final CustomerDetails CUSTOMER =
      CustomerDetails.newBuilder().addPreferredLocales("fr").build();
  private static final CardKeyRing FULL_RING =
      new CardKeyRing(2, Map.of(1, createKey(1), 2, createKey(2)));
  private static final CardKeyRing RING_WITHOUT_KEY = new CardKeyRing(1, Map.of(1, createKey(1)));
  private static final CardKeyRing RING_WITH_OTHER_KEY =
      new CardKeyRing(2, Map.of(1, createKey(1), 2, createKey(3)));

  private final Operation change =
      Operation.newBuilder()
          .setIntentEpoch(5)
          .setEncryptedCard(
              new PersonalData(new CardCipher(() -> FULL_RING)).encryptContent(CUSTOMER))
          .build();

  @Test
  void readsTheContentOfAForgottenKeyAsErased() {
    assertThat(readCustomer(RING_WITHOUT_KEY, createView(RING_WITHOUT_KEY, 100)))
        .isEqualTo(CustomerDetails.getDefaultInstance());
    assertThat(readCustomer(RING_WITH_OTHER_KEY, createView(RING_WITH_OTHER_KEY, 100)))
        .isEqualTo(CustomerDetails.getDefaultInstance());
  }

  @Test
  void readsTheContentOfAKeyThatWasKept() {
    assertThat(readCustomer(FULL_RING, createView(FULL_RING, 100))).isEqualTo(CUSTOMER);
  }

  @Test
  void failsIfOnlyThisGatewayLacksTheKey() {
    assertReadFails(RING_WITHOUT_KEY, createView(FULL_RING, 100));
    assertReadFails(RING_WITH_OTHER_KEY, createView(FULL_RING, 100));
  }

  @Test
  void failsWhileTheRecordedKeysAreUnknown() {
    assertReadFails(RING_WITHOUT_KEY, ClusterView.newBuilder());
    assertReadFails(RING_WITHOUT_KEY, createView(RING_WITHOUT_KEY, 0).setRecoveryHold(true));
  }

  @Test
  void failsForAWrongTagUnlessTheKeysWereForgottenLater() {
    assertReadFails(RING_WITH_OTHER_KEY, createView(RING_WITH_OTHER_KEY, 0));
    assertReadFails(RING_WITH_OTHER_KEY, createView(RING_WITH_OTHER_KEY, 5));
  }

  private void assertReadFails(CardKeyRing ring, ClusterView.Builder view) {
    assertThatThrownBy(() -> readCustomer(ring, view)).hasMessageContaining("Cannot decrypt");
  }

  private CustomerDetails readCustomer(CardKeyRing localRing, ClusterView.Builder view) {
    CardKeyRing ring = localRing.withClusterKeys(LocalSettings.readClusterKeys(view.build()));
    return new PersonalData(new CardCipher(() -> ring)).readCustomer(change);
  }

  private static ClusterView.Builder createView(CardKeyRing recordedRing, long forgetEpoch) {
    NodeSettings gateway =
        LocalSettings.describeGateway(
            NodeSettings.newBuilder(), true, "hmac", recordedRing.createSummary());
    ClusterView.Builder view = ClusterView.newBuilder();
    view.getSettingsBuilder()
        .putAllGatewayValues(gateway.getGatewayValuesMap())
        .setReplacesStoredValues(forgetEpoch != 0)
        .setForgetEpoch(forgetEpoch);
    return view;
  }

  private static SecretKey createKey(int fillValue) {
    byte[] bytes = new byte[32];
    Arrays.fill(bytes, (byte) fillValue);
    return new SecretKeySpec(bytes, "AES");
  }
}
