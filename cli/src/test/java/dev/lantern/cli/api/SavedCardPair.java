package dev.lantern.cli.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;

/** A customer with one attached and one detached card, which must outlast a fault. */
public record SavedCardPair(String customerId, String attachedId, String detachedId) {
  public static SavedCardPair saveCards(MerchantClient merchant) {
    String customerId = merchant.post("/v1/customers", "email=pair@example.com").getId();
    List<String> ids =
        List.of("pm_card_visa", "pm_card_amex").stream()
            .map(token -> "/v1/payment_methods/" + token + "/attach")
            .map(path -> merchant.post(path, "customer=" + customerId).getId())
            .toList();
    merchant.post("/v1/payment_methods/" + ids.getLast() + "/detach", "").requireSuccess();
    return new SavedCardPair(customerId, ids.getFirst(), ids.getLast());
  }

  public void assertUnchanged(MerchantClient merchant) {
    String renewal =
        "amount=900&currency=usd&confirm=true&off_session=true&customer=%s&payment_method="
            .formatted(customerId);
    assertThat(merchant.get("/v1/customers?email=pair@example.com").listTexts("/id"))
        .containsExactly(customerId);
    assertThat(merchant.post(MerchantClient.PAYMENTS, renewal + attachedId).describeError())
        .isEqualTo("200");
    assertThat(merchant.post(MerchantClient.PAYMENTS, renewal + detachedId).describeError())
        .isEqualTo("400 payment_method_unexpected_state payment_method");
  }
}
