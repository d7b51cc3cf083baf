package dev.lantern.gateway.admin.payouts;

import static dev.lantern.gateway.admin.payouts.PayoutAdminApi.BILLING_PATH;

import dev.lantern.common.admin.AdminException;
import dev.lantern.common.admin.AdminRequest;
import dev.lantern.common.admin.AdminServer;
import dev.lantern.common.config.ConfigurationChecks;
import dev.lantern.common.runtime.Topology;
import dev.lantern.gateway.admin.merchants.AdminArchiveBarrier;
import dev.lantern.gateway.admin.merchants.MerchantAdminApi;
import dev.lantern.gateway.admin.merchants.MerchantRoutes;
import dev.lantern.gateway.admin.payouts.PayoutAdminApi.Billing;
import dev.lantern.gateway.admin.payouts.PayoutAdminApi.BillingRequest;
import dev.lantern.gateway.admin.payouts.PayoutAdminApi.BillingSettings;
import dev.lantern.gateway.admin.payouts.PayoutAdminApi.Plan;
import dev.lantern.payments.merchants.Merchant;
import dev.lantern.payments.merchants.MerchantDirectory;
import dev.lantern.payments.merchants.MerchantRegistry;
import dev.lantern.payments.merchants.proto.BillingChange;
import dev.lantern.payments.merchants.proto.ChangeBilling;
import dev.lantern.payments.merchants.proto.ChunkResult;
import dev.lantern.payments.merchants.proto.MerchantBilling;
import dev.lantern.payments.merchants.proto.MerchantCommand;
import dev.lantern.payments.merchants.proto.RejectionReason;
import dev.lantern.payments.payout.ShardCaller;
import dev.lantern.payments.proto.BankAccount;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The routes of fee plans and bank accounts, which the system shard holds. */
record BillingRoutes(ShardCaller shards, AdminArchiveBarrier archive, MerchantDirectory directory) {
  private static final Logger LOG = LoggerFactory.getLogger(BillingRoutes.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  void addRoutes(AdminServer server) {
    server.addRoute("GET", BILLING_PATH, _ -> readSettings());
    server.addRoute("GET", BILLING_PATH + "/{id}", this::readBilling);
    server.addRoute("POST", BILLING_PATH, this::changeBilling);
  }

  /** Waits until this gateway's copy of the merchants has every change from before this call. */
  void awaitCurrentDirectory() {
    long startNanos = System.nanoTime();
    while (true) {
      long nowNanos = System.nanoTime();
      if (directory.isLoaded() && directory.getAgeNanos(nowNanos) <= nowNanos - startNanos) {
        return;
      }
      if (nowNanos - startNanos > AdminShardCaller.TIMEOUT.toNanos()) {
        throw new AdminException(
            HttpURLConnection.HTTP_UNAVAILABLE, "This gateway's copy of the merchants is stale");
      }
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
  }

  private BillingSettings readSettings() {
    awaitCurrentDirectory();
    return new BillingSettings(
        directory.listFeePlans().stream().map(Plan::fromMessage).toList(),
        directory.getDebtorAccounts().stream().map(BankDetails::fromMessage).toList());
  }

  private Billing readBilling(AdminRequest request) {
    awaitCurrentDirectory();
    Merchant merchant = MerchantRoutes.requireMerchant(directory, request.getPathParameter("id"));
    MerchantBilling billing = merchant.details().getBilling();
    return new Billing(
        merchant.id(),
        billing.getFeePlan().isEmpty() ? MerchantDirectory.DEFAULT_PLAN : billing.getFeePlan(),
        billing.getBankAccountsList().stream().map(BankDetails::fromMessage).toList(),
        billing.getBankAccountsList().stream()
            .map(BankAccount::getReturnedPayoutId)
            .filter(id -> !id.isEmpty())
            .distinct()
            .toList());
  }

  private Map<String, Integer> changeBilling(AdminRequest request) throws IOException {
    BillingRequest body = request.readJson(BillingRequest.class);
    ChangeBilling.Builder change = ChangeBilling.newBuilder();
    if (body.plan() != null) {
      change.getSettingsBuilder().addFeePlans(body.plan().toMessage());
    }
    if (body.debtorAccount() != null) {
      MerchantAdminApi.requireText("account_holder", body.debtorAccount().holderName());
      change.getSettingsBuilder().addDebtorAccounts(body.debtorAccount().toMessage());
    }
    List<Billing> merchants = Objects.requireNonNullElse(body.merchants(), List.of());
    ConfigurationChecks.requireRange(
        "The number of merchants", merchants.size(), 0, MerchantRegistry.MAX_CHUNK_SIZE);
    merchants.forEach(billing -> change.addMerchants(createChange(billing)));
    MerchantCommand command =
        MerchantCommand.newBuilder()
            .setOperationId(MerchantAdminApi.requireText("operation_id", body.operationId()))
            .setChangeBilling(change)
            .build();
    ChunkResult result =
        shards.startCall(Topology.SYSTEM_SHARD, command, ChunkResult.getDefaultInstance()).get();
    if (result.getRejection() == RejectionReason.REJECTION_REASON_UNKNOWN_MERCHANT) {
      throw new AdminException(
          HttpURLConnection.HTTP_NOT_FOUND,
          "Merchant " + merchants.get(result.getRejectedIndex()).id() + " does not exist");
    }
    if (result.getRejection() != RejectionReason.REJECTION_REASON_NONE) {
      throw new AdminException(
          HttpURLConnection.HTTP_CONFLICT, "operation_id was used for a different request");
    }
    archive.awaitShard(Topology.SYSTEM_SHARD);
    LOG.info(
        "Changed billing: merchantCount={} firstMerchant={} hasSettings={} client={}",
        merchants.size(),
        merchants.isEmpty() ? "" : merchants.getFirst().id(),
        change.hasSettings(),
        request.getClientAddress());
    return Map.of("merchant_count", result.getMerchantsCount());
  }

  private BillingChange createChange(Billing billing) {
    BillingChange.Builder change =
        BillingChange.newBuilder()
            .setNumber(
                MerchantAdminApi.parseMerchantId(MerchantAdminApi.requireText("id", billing.id())));
    String plan = billing.feePlan();
    if (plan != null) {
      if (!directory.hasFeePlan(plan)) {
        awaitCurrentDirectory();
      }
      ConfigurationChecks.require(
          directory.hasFeePlan(plan),
          "fee_plan '" + plan + "' does not exist; create it with 'lantern payout set-plan'");
      change.setFeePlan(plan);
    }
    billing.bankAccounts().forEach(account -> change.addBankAccounts(account.toMessage()));
    return change.build();
  }
}
