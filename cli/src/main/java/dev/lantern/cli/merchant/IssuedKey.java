package dev.lantern.cli.merchant;

import dev.lantern.gateway.admin.merchants.MerchantAdminApi;
import dev.lantern.gateway.admin.merchants.MerchantAdminApi.MerchantView;
import dev.lantern.payments.merchants.ApiKeys;
import dev.lantern.payments.merchants.PublishableKeys;

/** The output line that reveals a new API key. The cluster stores only its hash. */
record IssuedKey(String id, String reference, String name, String apiKey, String publishableKey) {
  static IssuedKey forMerchant(MerchantView merchant, String apiKey) {
    String publishableKey =
        PublishableKeys.deriveKey(
            MerchantAdminApi.parseMerchantId(merchant.id()),
            ApiKeys.hashKey(apiKey),
            /* isLive= */ apiKey.contains("_live_"));
    return new IssuedKey(
        merchant.id(), merchant.reference(), merchant.name(), apiKey, publishableKey);
  }
}
