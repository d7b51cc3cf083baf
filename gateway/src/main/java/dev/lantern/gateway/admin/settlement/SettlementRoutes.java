package dev.lantern.gateway.admin.settlement;

import static dev.lantern.gateway.admin.settlement.SettlementAdminApi.PATH;
import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;
import static java.net.HttpURLConnection.HTTP_CONFLICT;
import static java.net.HttpURLConnection.HTTP_NOT_FOUND;
import static java.util.Objects.requireNonNullElse;

import com.google.protobuf.Empty;
import dev.lantern.common.admin.AdminException;
import dev.lantern.common.admin.AdminRequest;
import dev.lantern.common.admin.AdminServer;
import dev.lantern.common.config.AcquirerProfile;
import dev.lantern.common.node.NodeRuntime;
import dev.lantern.gateway.admin.merchants.MerchantRoutes;
import dev.lantern.gateway.admin.settlement.SettlementAdminApi.CloseRequest;
import dev.lantern.gateway.admin.settlement.SettlementAdminApi.CloseResponse;
import dev.lantern.gateway.admin.settlement.SettlementAdminApi.SettledBatchList;
import dev.lantern.gateway.admin.settlement.SettlementReader.ShardCall;
import dev.lantern.payments.batch.BatchProgress;
import dev.lantern.payments.batch.Transactions;
import dev.lantern.payments.merchants.MerchantDirectory;
import dev.lantern.payments.resolution.GatewayPorts;
import dev.lantern.payments.settlement.proto.BatchCommand;
import dev.lantern.payments.settlement.proto.SettledBatch;
import dev.lantern.payments.settlement.proto.SettlementCommand;
import dev.lantern.replication.gateway.Lease;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The settlement routes of a gateway's admin port. They only read and submit shard requests. */
public final class SettlementRoutes {
  private static final Logger LOG = LoggerFactory.getLogger(SettlementRoutes.class);
  private static final int DEFAULT_BATCH_COUNT = 10;
  private static final int MAX_BATCH_COUNT = 1_000;

  private final GatewayPorts ports;
  private final List<AcquirerProfile> profiles;
  private final MerchantDirectory merchants;
  private final SettlementReader reader;

  private SettlementRoutes(
      GatewayPorts ports, List<AcquirerProfile> profiles, MerchantDirectory merchants) {
    this.merchants = merchants;
    this.ports = ports;
    this.profiles = profiles;
    this.reader = new SettlementReader(ports);
  }

  /** Adds the routes and the metrics, which use the worker loop of {@code ports}. */
  public static void addRoutesAndMetrics(
      NodeRuntime runtime, GatewayPorts ports, MerchantDirectory merchants) {
    SettlementRoutes routes =
        new SettlementRoutes(ports, runtime.getConfiguration().acquirers(), merchants);
    routes.addRoutes(runtime.getAdminServer());
    SettlementMetrics metrics =
        new SettlementMetrics(() ->
            ports.lease().getValidEpoch() == Lease.NO_EPOCH
                ? List.of()
                : routes.reader.readStatus(routes.profiles).acquirers());
    runtime.getMetrics().register(metrics);
    runtime.addShutdownHook(metrics::close);
  }

  private void addRoutes(AdminServer server) {
    server.addRoute("GET", PATH, request -> reader.readStatus(selectProfiles(request)));
    server.addRoute("POST", PATH + "/close", this::requestClose);
    server.addRoute("GET", PATH + "/batches", this::listBatches);
    new ExceptionRoutes(reader, merchants, profiles).addRoutes(server);
    server.addStreamRoute("GET", PATH + "/report", "text/csv; charset=utf-8", this::writeReport);
    server.addStreamRoute(
        "GET",
        PATH + "/reconciliation",
        "application/jsonl",
        (request, body) ->
            ReconciliationStream.writeDifferences(ports, selectProfiles(request), body));
  }

  private CloseResponse requestClose(AdminRequest request) throws IOException {
    List<String> names =
        requireNonNullElse(request.readJson(CloseRequest.class).acquirers(), List.of());
    List<AcquirerProfile> selected =
        names.isEmpty() ? profiles : names.stream().map(this::getProfile).toList();
    Map<String, Long> batchIds = new LinkedHashMap<>();
    List<ShardCall> calls = new ArrayList<>();
    for (BatchProgress progress : reader.readProgress(selected)) {
      if (progress.isHeld()) {
        throw new AdminException(
            HTTP_CONFLICT,
            "The cluster is in a recovery hold: review 'lantern settlement reconcile', then release"
                + " the hold");
      }
      BatchCommand.Builder command =
          BatchCommand.newBuilder()
              .setAcquirer(progress.getState().getAcquirer())
              .setBatchId(progress.getOpenBatchId())
              .setRequestClose(true);
      batchIds.put(command.getAcquirer(), command.getBatchId());
      calls.add(
          new ShardCall(
              Transactions.HOME_SHARD, SettlementCommand.newBuilder().setBatch(command).build()));
    }
    reader.callShards(calls, Empty.getDefaultInstance());
    LOG.info("Requested a close: batchIds={} client={}", batchIds, request.getClientAddress());
    return new CloseResponse(batchIds);
  }

  private SettledBatchList listBatches(AdminRequest request) {
    long maxBatchId = findNumber(request, "max_id", Long.MAX_VALUE).orElse(Long.MAX_VALUE);
    int limit =
        findNumber(request, "limit", MAX_BATCH_COUNT)
            .map(Long::intValue)
            .orElse(DEFAULT_BATCH_COUNT);
    return new SettledBatchList(
        selectProfiles(request).stream()
            .flatMap(
                profile -> reader.listSettledBatches(profile.name(), maxBatchId, limit).stream())
            .map(SettlementViews::toView)
            .toList());
  }

  private void writeReport(AdminRequest request, OutputStream body) throws IOException {
    Optional<Long> batchId = findNumber(request, "batch", Long.MAX_VALUE);
    List<SettledBatch> batches =
        selectProfiles(request).stream()
            .flatMap(profile ->
                reader
                    .listSettledBatches(profile.name(), batchId.orElse(Long.MAX_VALUE), 1)
                    .stream())
            .filter(batch -> batchId.map(id -> id == batch.getBatchId()).orElse(true))
            .toList();
    if (batches.isEmpty()) {
      throw new AdminException(
          HTTP_NOT_FOUND,
          batchId.map(id -> "Batch " + id + " has not settled").orElse("No batch has settled"));
    }
    Optional<Integer> merchant =
        request
            .findQueryParameter("merchant")
            .map(id -> MerchantRoutes.requireMerchant(merchants, id).details().getNumber());
    String grouping = request.findQueryParameter("by").orElse("acquirer");
    SettlementReport report = new SettlementReport(reader, batches, body);
    if (merchant.isPresent()) {
      report.writeTransactions(merchant.get());
    } else if (grouping.equals("merchant")) {
      report.writeMerchantTotals();
    } else if (grouping.equals("acquirer")) {
      report.writeAcquirerTotals();
    } else {
      throw new AdminException(HTTP_BAD_REQUEST, "by must be acquirer or merchant");
    }
  }

  private List<AcquirerProfile> selectProfiles(AdminRequest request) {
    return request
        .findQueryParameter("acquirer")
        .map(this::getProfile)
        .map(List::of)
        .orElse(profiles);
  }

  private AcquirerProfile getProfile(String name) {
    return profiles.stream()
        .filter(profile -> profile.name().equals(name))
        .findFirst()
        .orElseThrow(() ->
            new AdminException(
                HTTP_NOT_FOUND,
                "Unknown acquirer '%s': expected one of %s"
                    .formatted(name, profiles.stream().map(AcquirerProfile::name).toList())));
  }

  private static Optional<Long> findNumber(AdminRequest request, String name, long maximum) {
    return request
        .findQueryParameter(name)
        .map(text -> {
          if (!text.matches("[1-9][0-9]{0,17}") || Long.parseLong(text) > maximum) {
            throw new AdminException(
                HTTP_BAD_REQUEST, name + " must be from 1 to " + maximum + ", got " + text);
          }
          return Long.valueOf(text);
        });
  }
}
