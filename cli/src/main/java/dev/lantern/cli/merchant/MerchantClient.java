package dev.lantern.cli.merchant;

import static dev.lantern.gateway.admin.merchants.MerchantAdminApi.PATH;

import dev.lantern.common.OperationException;
import dev.lantern.common.admin.AdminClient;
import dev.lantern.common.cli.ClusterOptions;
import dev.lantern.common.config.ClusterConfiguration;
import dev.lantern.common.runtime.Role;
import dev.lantern.gateway.admin.merchants.MerchantAdminApi;
import dev.lantern.gateway.admin.merchants.MerchantAdminApi.AddKeyRequest;
import dev.lantern.gateway.admin.merchants.MerchantAdminApi.CreateRequest;
import dev.lantern.gateway.admin.merchants.MerchantAdminApi.MerchantList;
import dev.lantern.gateway.admin.merchants.MerchantAdminApi.MerchantView;
import dev.lantern.gateway.admin.merchants.MerchantAdminApi.NewMerchant;
import dev.lantern.gateway.admin.merchants.MerchantAdminApi.OperationRequest;
import dev.lantern.gateway.admin.merchants.MerchantAdminApi.Options;
import dev.lantern.gateway.admin.merchants.MerchantAdminApi.OptionsRequest;
import dev.lantern.gateway.admin.merchants.MerchantAdminApi.ProfileChange;
import dev.lantern.gateway.admin.merchants.MerchantAdminApi.ProfilesRequest;
import dev.lantern.gateway.admin.payouts.PayoutAdminApi;
import dev.lantern.gateway.admin.payouts.PayoutAdminApi.Billing;
import dev.lantern.gateway.admin.payouts.PayoutAdminApi.BillingRequest;
import dev.lantern.gateway.admin.payouts.PayoutAdminApi.BillingSettings;
import dev.lantern.payments.merchants.ApiKeys;
import dev.lantern.payments.merchants.MerchantDirectory;
import dev.lantern.payments.merchants.MerchantIds;
import dev.lantern.payments.merchants.MerchantRegistry;
import dev.lantern.payments.merchants.RestrictedKeys;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.function.Consumer;
import java.util.stream.Gatherers;

/** Calls the merchant routes of whichever gateway answers. */
final class MerchantClient implements AutoCloseable {
  /** Allows for the largest import, which commits one chunk in each round trip. */
  private static final Duration CREATE_TIMEOUT = Duration.ofMinutes(3);

  private final SecureRandom random = new SecureRandom();
  private final AdminClient admin;
  private final boolean isLive;

  MerchantClient(ClusterOptions cluster) {
    ClusterConfiguration configuration = cluster.readConfiguration();
    this.admin = new AdminClient(configuration, Role.GATEWAY);
    this.isLive = !configuration.sandbox();
  }

  String generateKey() {
    return ApiKeys.generateKey(random, isLive);
  }

  List<MerchantView> createMerchants(List<NewMerchant> merchants) {
    return admin
        .withRequestTimeout(CREATE_TIMEOUT)
        .post(PATH, new CreateRequest(createOperationId(), merchants), MerchantList.class)
        .merchants();
  }

  MerchantView getMerchant(String id) {
    return admin.get(formatPath(id), MerchantView.class);
  }

  void visitMerchants(Consumer<MerchantView> visitor) {
    String lastId = MerchantIds.formatId(0);
    while (true) {
      String path = PATH + "?limit=" + MerchantAdminApi.MAX_PAGE_SIZE + "&after=" + lastId;
      List<MerchantView> page = admin.get(path, MerchantList.class).merchants();
      if (page.isEmpty()) {
        return;
      }
      page.forEach(visitor);
      lastId = page.getLast().id();
    }
  }

  MerchantView addKey(String id, String apiKey, boolean revokeOthers) {
    AddKeyRequest request =
        new AddKeyRequest(
            createOperationId(), MerchantAdminApi.formatKeyHash(apiKey), revokeOthers);
    return admin.post(
        formatPath(id, RestrictedKeys.hasPrefix(apiKey) ? "restricted_keys" : "keys"),
        request,
        MerchantView.class);
  }

  MerchantView setOptions(String id, Options options) {
    return admin.post(
        formatPath(id, "options"),
        new OptionsRequest(createOperationId(), options),
        MerchantView.class);
  }

  void changeProfiles(List<ProfileChange> changes, boolean isDryRun) {
    admin.post(
        MerchantAdminApi.PROFILES_PATH + (isDryRun ? "?dry_run=true" : ""),
        new ProfilesRequest(createOperationId(), changes),
        Object.class);
  }

  Billing getBilling(String id) {
    String segment = URLEncoder.encode(id.strip(), StandardCharsets.UTF_8);
    return admin.get(PayoutAdminApi.BILLING_PATH + "/" + segment, Billing.class);
  }

  /** Throws if one of {@code changes} names a plan that does not exist. */
  void requireFeePlans(List<Billing> changes) {
    Set<String> names = new TreeSet<>();
    changes.stream().map(Billing::feePlan).filter(Objects::nonNull).forEach(names::add);
    names.remove(MerchantDirectory.DEFAULT_PLAN);
    if (!names.isEmpty()) {
      admin
          .get(PayoutAdminApi.BILLING_PATH, BillingSettings.class)
          .plans()
          .forEach(plan -> names.remove(plan.name()));
    }
    if (!names.isEmpty()) {
      throw new OperationException(
          "The fee plans " + names + " do not exist; create them with 'lantern payout set-plan'");
    }
  }

  void changeBilling(List<Billing> changes) {
    changes.stream()
        .gather(Gatherers.windowFixed(MerchantRegistry.MAX_CHUNK_SIZE))
        .forEach(chunk ->
            admin.post(
                PayoutAdminApi.BILLING_PATH,
                new BillingRequest(createOperationId(), null, null, chunk),
                Object.class));
  }

  /** Posts to the route below the merchant whose path consists of {@code segments}. */
  MerchantView changeMerchant(String... segments) {
    return admin.post(
        formatPath(segments), new OperationRequest(createOperationId()), MerchantView.class);
  }

  @Override
  public void close() {
    admin.close();
  }

  private static String formatPath(String... segments) {
    StringBuilder path = new StringBuilder(PATH);
    for (String segment : segments) {
      path.append('/').append(URLEncoder.encode(segment.strip(), StandardCharsets.UTF_8));
    }
    return path.toString();
  }

  private static String createOperationId() {
    return UUID.randomUUID().toString();
  }
}
