package dev.lantern.cli.merchant;

import dev.lantern.gateway.admin.merchants.MerchantAdminApi.MerchantView;

/** The output line that reveals a new API key. The cluster stores only its hash. */
record IssuedKey(String id, String reference, String name, String apiKey) {
  static IssuedKey forMerchant(MerchantView merchant, String apiKey) {
    return new IssuedKey(merchant.id(), merchant.reference(), merchant.name(), apiKey);
  }
}
