package dev.lantern.gateway.api;

import com.google.protobuf.ByteString;
import dev.lantern.payments.merchants.ApiKeys;
import dev.lantern.payments.merchants.Merchant;
import dev.lantern.payments.merchants.PublishableKeys;
import java.util.Set;

/** {@code GET /v1/account}: the merchant, and the publishable key of the request's API key. */
record AccountEndpoint(boolean isLiveMode) {
  void addRoutes(Router router) {
    router.addRoute("GET", "/v1/account", this::retrieveAccount);
  }

  private void retrieveAccount(ApiCall call) {
    call.getParameters().requireKnownKeys(Set.of());
    Merchant merchant = call.getMerchant();
    ByteString keyHash = ApiKeys.hashKey(Authenticator.parseApiKey(call.getHead().authorization()));
    call.respondWithObject(json ->
        json.writeStartObject()
            .writeStringProperty("id", merchant.id())
            .writeStringProperty("object", "account")
            .writeBooleanProperty("charges_enabled", true)
            .writeStringProperty(
                "publishable_key",
                PublishableKeys.deriveKey(merchant.number(), keyHash, isLiveMode))
            .writeObjectPropertyStart("business_profile")
            .writeStringProperty("name", merchant.details().getName())
            .writeEndObject()
            .writeEndObject());
  }
}
