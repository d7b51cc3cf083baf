package dev.lantern.gateway.api;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.lantern.common.security.CardKeyRing;
import dev.lantern.common.security.ClusterCardKeys;
import dev.lantern.gateway.card.CardCipher;
import dev.lantern.gateway.proto.PaymentMethodDetails;
import dev.lantern.gateway.request.ApiException;
import dev.lantern.payments.proto.Operation;
import java.util.Map;
import javax.crypto.SecretKey;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.Test;

final class ForgottenCardTest {
  private static final SecretKey KEY = new SecretKeySpec(new byte[32], "AES");

  @Test
  void refusesAnUnattachedCardOfAForgottenKeyAsErased() {
    CardCipher lostCipher = new CardCipher(() -> new CardKeyRing(2, Map.of(2, KEY)));
    Operation holder =
        Operation.newBuilder()
            .setEncryptedCard(lostCipher.encryptNumber("4242424242424242"))
            .build();
    CardKeyRing ring =
        new CardKeyRing(1, Map.of(1, KEY), new ClusterCardKeys(Map.of(1, "check value"), 100));
    StoredCards cards = new StoredCards(null, new CardCipher(() -> ring), null);

    assertThatThrownBy(() ->
            cards.decryptCard(
                new StoredCards.StoredCard(
                    holder, PaymentMethodDetails.getDefaultInstance(), 0, 0)))
        .isInstanceOf(ApiException.class)
        .hasMessageContaining("erased");
  }
}
