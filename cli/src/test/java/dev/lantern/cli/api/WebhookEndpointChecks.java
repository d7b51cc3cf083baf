package dev.lantern.cli.api;

import static dev.lantern.cli.api.MerchantClient.createKey;
import static org.assertj.core.api.Assertions.assertThat;

import com.stripe.param.WebhookEndpointCreateParams;
import dev.lantern.cli.api.MerchantClient.Response;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Collectors;

/** The webhook endpoint routes. The merchants must cause no event while this runs. */
final class WebhookEndpointChecks {
  private static final String ENDPOINTS = "/v1/webhook_endpoints";

  /** Never contacted: no event follows, and the top-level domain is reserved as unresolvable. */
  private static final String FORM = "url=https://shop.invalid/hook&enabled_events[]=refund.*";

  private WebhookEndpointChecks() {}

  static void checkRoutes(MerchantClient owner, MerchantClient other) {
    String key = createKey();
    Response created = owner.post(ENDPOINTS, FORM + "&metadata[a]=1&metadata[b]=2", key);
    String path = ENDPOINTS + "/" + created.getId();
    assertThat(owner.post(ENDPOINTS, FORM + "&metadata[b]=2&metadata[a]=1", key).http().body())
        .isEqualTo(created.http().body());
    assertThat(owner.post(ENDPOINTS, FORM, key).getText("/error/type"))
        .isEqualTo("idempotency_error");
    assertThat(owner.post(ENDPOINTS, FORM.replace("https", "ftp")).getText("/error/param"))
        .isEqualTo("url");
    assertThat(owner.post(ENDPOINTS, FORM.replace("refund", "invoice")).getText("/error/param"))
        .isEqualTo("enabled_events");

    checkStripeForms(other);

    owner.post(path, "disabled=true&metadata[a]=").requireSuccess();
    Response updated = owner.get(path);
    assertThat(updated.getText("/status")).isEqualTo("disabled");
    assertThat(updated.getJson("/metadata").toString()).isEqualTo("{\"b\":\"2\"}");
    assertThat(updated.getText("/secret")).isEmpty();
    assertThat(List.of(other.get(path), other.post(path, "disabled=false"), delete(other, path)))
        .allMatch(response -> response.getStatus() == 404);
    assertThat(other.get(ENDPOINTS).listTexts("/id")).isEmpty();

    assertThat(MerchantClient.sendConcurrently(17, _ -> owner.post(ENDPOINTS, FORM)))
        .filteredOn(response -> response.getStatus() == 200)
        .hasSize(15);
    List<String> ids = owner.get(ENDPOINTS + "?limit=100").listTexts("/id");
    assertThat(ids).hasSize(16).endsWith(created.getId());
    assertThat(owner.get(ENDPOINTS + "?limit=2&starting_after=" + ids.get(5)).listTexts("/id"))
        .isEqualTo(ids.subList(6, 8));
    assertThat(owner.get(ENDPOINTS + "?limit=2&ending_before=" + ids.get(5)).listTexts("/id"))
        .isEqualTo(ids.subList(3, 5));
    delete(owner, path).requireSuccess();
    assertThat(owner.get(path).getStatus()).isEqualTo(404);
  }

  /** The SDK's enumeration is Stripe's list of types. */
  private static void checkStripeForms(MerchantClient merchant) {
    String form = "connect=false&url=https://user:password@my_shop.invalid/hook";
    String types =
        Arrays.stream(WebhookEndpointCreateParams.EnabledEvent.values())
            .map(type -> "&enabled_events[]=" + type.getValue())
            .collect(Collectors.joining());
    delete(merchant, ENDPOINTS + "/" + merchant.post(ENDPOINTS, form + types).getId())
        .requireSuccess();
    assertThat(List.of("payment_intent.succeded", "paymentintent.succeeded", "invoice"))
        .map(type -> merchant.post(ENDPOINTS, form + "&enabled_events[]=" + type))
        .allMatch(response -> response.getText("/error/param").equals("enabled_events"));
    assertThat(merchant.post(ENDPOINTS, FORM + "&connect=true").getText("/error/param"))
        .isEqualTo("connect");
  }

  private static Response delete(MerchantClient merchant, String path) {
    return merchant.sendUntilFinal(merchant.createRequest(path).DELETE());
  }
}
