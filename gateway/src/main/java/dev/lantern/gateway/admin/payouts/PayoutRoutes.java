package dev.lantern.gateway.admin.payouts;

import com.google.protobuf.Message;
import dev.lantern.common.admin.AdminException;
import dev.lantern.common.admin.AdminRequest;
import dev.lantern.common.admin.AdminServer;
import dev.lantern.common.config.ClusterConfiguration;
import dev.lantern.common.config.ConfigurationChecks;
import dev.lantern.common.money.Currencies;
import dev.lantern.gateway.admin.merchants.AdminArchiveBarrier;
import dev.lantern.gateway.admin.merchants.MerchantAdminApi;
import dev.lantern.gateway.admin.merchants.MerchantRoutes;
import dev.lantern.gateway.admin.payouts.PayoutAdminApi.AdjustmentRequest;
import dev.lantern.gateway.admin.payouts.PayoutAdminApi.EncodedMessage;
import dev.lantern.gateway.admin.payouts.PayoutAdminApi.PostingView;
import dev.lantern.gateway.admin.payouts.PayoutAdminApi.PublicationRequest;
import dev.lantern.gateway.admin.payouts.PayoutAdminApi.ReturnRequest;
import dev.lantern.gateway.admin.payouts.PayoutAdminApi.ReviewRequest;
import dev.lantern.gateway.objects.ObjectType;
import dev.lantern.payments.merchants.MerchantDirectory;
import dev.lantern.payments.merchants.MerchantIds;
import dev.lantern.payments.operation.PayoutKeys;
import dev.lantern.payments.payout.PayoutCoordinator;
import dev.lantern.payments.payout.ReturnedAccounts;
import dev.lantern.payments.payout.ShardCaller;
import dev.lantern.payments.proto.Adjustment;
import dev.lantern.payments.proto.FindPayout;
import dev.lantern.payments.proto.FoundPayout;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.PayoutCommand;
import dev.lantern.payments.proto.PayoutReturn;
import dev.lantern.payments.proto.PayoutRun;
import dev.lantern.payments.proto.PayoutStatus;
import dev.lantern.payments.proto.RunRecord;
import dev.lantern.replication.gateway.ShardClient;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The routes of payout runs, adjustments and returns. They work from either site. */
public final class PayoutRoutes {
  private static final Logger LOG = LoggerFactory.getLogger(PayoutRoutes.class);

  private final ShardCaller shards;
  private final MerchantDirectory directory;
  private final AdminArchiveBarrier archive;
  private final BillingRoutes billing;
  private final ReturnedAccounts returnedAccounts;
  private final PayoutCoordinator coordinator;

  /** Uses {@code shardClient} on its own {@code loop}. */
  public PayoutRoutes(
      Executor loop,
      ShardClient shardClient,
      ClusterConfiguration configuration,
      MerchantDirectory directory) {
    this.shards = new AdminShardCaller(loop, shardClient, configuration.paymentShardCount());
    this.directory = directory;
    this.archive = new AdminArchiveBarrier(loop, shardClient);
    this.billing = new BillingRoutes(shards, archive, directory);
    this.returnedAccounts =
        new ReturnedAccounts(
            shards, () -> CompletableFuture.supplyAsync(shardClient::hasFormat5, loop).join());
    this.coordinator =
        new PayoutCoordinator(
            shards,
            directory,
            billing::awaitCurrentDirectory,
            returnedAccounts,
            configuration.sandbox());
  }

  public void addRoutes(AdminServer server) {
    billing.addRoutes(server);
    new FinanceReports(shards, directory, billing::awaitCurrentDirectory).addRoutes(server);
    server.addRoute("POST", PayoutAdminApi.ADJUSTMENTS_PATH, this::postAdjustment);
    server.addRoute("POST", PayoutAdminApi.RETURNS_PATH, this::postReturn);
    server.addRoute(
        "GET", PayoutAdminApi.STATE_PATH, _ -> EncodedMessage.fromMessage(coordinator.readState()));
    server.addRoute("POST", PayoutAdminApi.RUNS_PATH, this::executeRun);
    server.addStreamRoute(
        "GET", PayoutAdminApi.RUNS_PATH + "/{id}", "application/octet-stream", this::writeRun);
    server.addRoute(
        "POST",
        PayoutAdminApi.REPLAY_PATH,
        request -> {
          coordinator.replayRun(readMessage(request, RunRecord.getDefaultInstance()));
          return Map.of();
        });
    server.addRoute(
        "POST",
        PayoutAdminApi.PUBLICATIONS_PATH,
        request -> {
          coordinator.markPublished(request.readJson(PublicationRequest.class).runId());
          return Map.of();
        });
    server.addRoute(
        "POST",
        PayoutAdminApi.REVIEW_PATH,
        request -> {
          coordinator.confirmReview(request.readJson(ReviewRequest.class).recoveryId());
          return Map.of();
        });
  }

  private EncodedMessage executeRun(AdminRequest request) throws IOException {
    PayoutRun proposal = readMessage(request, PayoutRun.getDefaultInstance());
    LOG.info("Executing payout run={} client={}", proposal.getId(), request.getClientAddress());
    return EncodedMessage.fromMessage(coordinator.executeRun(proposal));
  }

  private void writeRun(AdminRequest request, OutputStream body) throws IOException {
    try {
      coordinator.streamRun(
          Integer.parseInt(request.getPathParameter("id")),
          part -> {
            try {
              part.writeTo(body);
            } catch (IOException e) {
              throw new UncheckedIOException(e);
            }
          });
    } catch (UncheckedIOException e) {
      throw e.getCause();
    }
  }

  private PostingView postAdjustment(AdminRequest request) throws IOException {
    AdjustmentRequest body = request.readJson(AdjustmentRequest.class);
    billing.awaitCurrentDirectory();
    String merchantId = MerchantAdminApi.requireText("merchant", body.merchant());
    String currency = MoneyInput.parseCurrency(body.currency());
    Adjustment adjustment =
        Adjustment.newBuilder()
            .setMerchant(MerchantRoutes.requireMerchant(directory, merchantId).number())
            .setKey(MerchantAdminApi.requireText("key", body.key()))
            .setCurrency(currency)
            .setAmount(MoneyInput.parseAmount(body.amount(), currency))
            .setReason(MerchantAdminApi.requireText("reason", body.reason()))
            .build();
    ConfigurationChecks.require(adjustment.getAmount() != 0, "amount must not be 0");
    Operation stored =
        submitCommand(
                adjustment.getMerchant(), PayoutCommand.newBuilder().setAdjustment(adjustment))
            .getOperation();
    if (stored.getPosting().getAmount() != adjustment.getAmount()
        || !stored.getCurrency().equals(currency)) {
      throw new AdminException(
          HttpURLConnection.HTTP_CONFLICT,
          "key '" + body.key() + "' was used for an adjustment with another amount");
    }
    return describePosting(stored, request);
  }

  private PostingView postReturn(AdminRequest request) throws IOException {
    ReturnRequest body = request.readJson(ReturnRequest.class);
    String id = MerchantAdminApi.requireText("payout", body.payout()).strip();
    Supplier<AdminException> missingError =
        () ->
            new AdminException(
                HttpURLConnection.HTTP_NOT_FOUND, "Payout '" + id + "' does not exist");
    PayoutReturn.Builder payoutReturn =
        PayoutReturn.newBuilder()
            .setKey(PayoutKeys.parseId(id).orElseThrow(missingError))
            .setReason(MerchantAdminApi.requireText("reason", body.reason()).strip());
    int merchant = payoutReturn.getKey().getMerchant();
    Operation payout =
        shards
            .startCall(
                PayoutKeys.getShard(merchant, shards.getShardCount()),
                FindPayout.newBuilder().setKey(payoutReturn.getKey()).build(),
                FoundPayout.getDefaultInstance())
            .get()
            .getView()
            .getOperation();
    // This precedes the posting, so that no run finds the amount beside a usable account.
    returnedAccounts.markDestination(merchant, payout.getPosting());
    PayoutStatus status =
        submitCommand(merchant, PayoutCommand.newBuilder().setPayoutReturn(payoutReturn));
    if (!status.hasOperation()) {
      throw missingError.get();
    }
    return describePosting(status.getOperation(), request);
  }

  private PayoutStatus submitCommand(int merchant, PayoutCommand.Builder command) {
    int shard = PayoutKeys.getShard(merchant, shards.getShardCount());
    PayoutStatus status =
        shards.startCall(shard, command.build(), PayoutStatus.getDefaultInstance()).get();
    archive.awaitShard(shard);
    return status;
  }

  private static PostingView describePosting(Operation operation, AdminRequest request) {
    PostingView view =
        new PostingView(
            ObjectType.BALANCE_TRANSACTION.formatId(operation.getReference()),
            MerchantIds.formatId(operation.getMerchant()),
            operation.getCurrency(),
            Currencies.formatMajorUnits(
                operation.getPosting().getAmount(), operation.getCurrency()),
            operation.getPosting().getReason());
    LOG.info(
        "Posted type={} id={} merchant={} client={}",
        operation.getPosting().getType(),
        view.id(),
        view.merchant(),
        request.getClientAddress());
    return view;
  }

  private static <M extends Message> M readMessage(AdminRequest request, M prototype)
      throws IOException {
    return request.readJson(EncodedMessage.class).parseMessage(prototype);
  }
}
