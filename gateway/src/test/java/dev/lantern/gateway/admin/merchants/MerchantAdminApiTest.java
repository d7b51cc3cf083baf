package dev.lantern.gateway.admin.merchants;

import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.lantern.gateway.admin.merchants.MerchantAdminApi.NewMerchant;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

final class MerchantAdminApiTest {
  @ParameterizedTest
  @ValueSource(strings = {"nobody", "a@b@shop.example", "Jo <jo@shop.example>"})
  void rejectsMalformedEmailAddress(String email) {
    String keyHash = MerchantAdminApi.formatKeyHash("sk_test_1");

    assertThatIllegalArgumentException()
        .isThrownBy(() -> new NewMerchant("crm-1", "Shop", email, keyHash))
        .withMessage("email '%s' is not an email address", email);
  }
}
