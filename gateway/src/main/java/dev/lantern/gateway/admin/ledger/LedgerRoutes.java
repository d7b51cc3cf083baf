package dev.lantern.gateway.admin.ledger;

import static java.net.HttpURLConnection.HTTP_BAD_REQUEST;

import dev.lantern.common.admin.AdminException;
import dev.lantern.common.admin.AdminRequest;
import dev.lantern.common.admin.AdminServer;
import dev.lantern.common.node.NodeLoop;
import dev.lantern.common.runtime.Topology;
import dev.lantern.gateway.admin.ledger.LedgerAdminApi.Statistics;
import dev.lantern.payments.client.PaymentQueries;
import dev.lantern.payments.proto.ExportOperations;
import dev.lantern.payments.proto.ExportPage;
import dev.lantern.payments.proto.GetShardStatistics;
import dev.lantern.payments.proto.ShardStatistics;
import dev.lantern.replication.gateway.ShardClient;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** The ledger routes of a gateway's admin port. They need no lease, and work from either site. */
public final class LedgerRoutes {
  private static final Duration STATISTICS_TIMEOUT = Duration.ofSeconds(2);

  private record ShardCall<R>(int shard, CompletableFuture<Optional<R>> result) {}

  private final ShardCalls calls;
  private final TimelineReader timelineReader;
  private final AtomicReference<@Nullable LedgerChecker> lastChecker = new AtomicReference<>();

  /** Uses {@code shardClient} on its own {@code loop}: a worker loop, since pages are large. */
  public LedgerRoutes(NodeLoop loop, ShardClient shardClient, Topology topology) {
    this.calls = new ShardCalls(loop, shardClient, topology);
    this.timelineReader =
        new TimelineReader(
            new LedgerSearch(loop, new PaymentQueries(shardClient, topology), calls),
            () -> loop.callAndWait(loop::getWallClockMillis));
  }

  public void addRoutes(AdminServer server) {
    server.addStreamRoute(
        "GET",
        LedgerAdminApi.EXPORT_PATH,
        "application/octet-stream",
        (request, body) -> writeExportPages(createFirstRequest(request), body));
    server.addRoute("GET", LedgerAdminApi.STATISTICS_PATH, request -> readStatistics());
    server.addRoute("POST", LedgerAdminApi.CHECK_PATH, this::checkLedger);
    server.addRoute("GET", LedgerAdminApi.TIMELINE_PATH, timelineReader::readTimeline);
  }

  /** Replaces any earlier check, which continues even if its client has gone. */
  private LedgerAdminApi.CheckResult checkLedger(AdminRequest request) {
    LedgerChecker checker =
        new LedgerChecker(
            calls,
            new LedgerAdminApi.CheckOptions(
                request.findQueryParameter("full").orElse("").equals("true"),
                parseNumber(request, "from_ms"),
                parseNumber(request, "to_ms"),
                Math.clamp(parseNumber(request, "parallel_shards"), 1, calls.getShards().size())));
    if (lastChecker.getAndSet(checker) instanceof LedgerChecker previous) {
      previous.cancelCheck();
    }
    return checker.checkLedger();
  }

  /** Keeps one page of each shard in flight, so a slow reader slows the export and nothing else. */
  private void writeExportPages(ExportOperations firstRequest, OutputStream body)
      throws IOException {
    Queue<ShardCall<ExportPage>> openCalls = new ArrayDeque<>();
    for (int shard : calls.getShards()) {
      openCalls.add(requestPage(shard, firstRequest));
    }
    while (!openCalls.isEmpty()) {
      ShardCall<ExportPage> call = openCalls.remove();
      ExportPage page = ShardCalls.requireResponse(call.shard(), call.result());
      if (page.getNextSequence() < page.getEndSequence()) {
        openCalls.add(
            requestPage(
                call.shard(),
                ExportOperations.newBuilder()
                    .setFirstSequence(page.getNextSequence())
                    .setEndSequence(page.getEndSequence())
                    .build()));
      }
      page.writeDelimitedTo(body);
    }
  }

  private static ExportOperations createFirstRequest(AdminRequest request) {
    return ExportOperations.newBuilder()
        .setFromTimeMs(parseNumber(request, "from_ms"))
        .setToTimeMs(parseNumber(request, "to_ms"))
        .build();
  }

  private static long parseNumber(AdminRequest request, String name) {
    String value = request.findQueryParameter(name).orElse("0");
    if (!value.matches("\\d{1,18}")) {
      throw new AdminException(
          HTTP_BAD_REQUEST,
          "Query parameter " + name + " must be a whole number of at most 18 digits");
    }
    return Long.parseLong(value);
  }

  private ShardCall<ExportPage> requestPage(int shard, ExportOperations request) {
    return new ShardCall<>(
        shard,
        calls.callLeader(
            shard, request, ExportPage.getDefaultInstance(), ShardCalls.LEADER_TIMEOUT));
  }

  private Statistics readStatistics() {
    List<ShardCall<ShardStatistics>> openCalls =
        calls.getShards().stream().map(this::requestStatistics).toList();
    List<ShardStatistics> shards = new ArrayList<>();
    List<Integer> unreachableShards = new ArrayList<>();
    for (ShardCall<ShardStatistics> call : openCalls) {
      call.result().join().ifPresentOrElse(shards::add, () -> unreachableShards.add(call.shard()));
    }
    Map<String, Long> inDoubtByAcquirer = new TreeMap<>();
    for (ShardStatistics shard : shards) {
      shard
          .getInDoubtByAcquirerMap()
          .forEach((acquirer, count) -> inDoubtByAcquirer.merge(acquirer, count, Long::sum));
    }
    return new Statistics(
        shards.stream().mapToLong(ShardStatistics::getOperationCount).sum(),
        shards.stream().mapToLong(ShardStatistics::getOpenCount).sum(),
        shards.stream().mapToLong(ShardStatistics::getInDoubtCount).sum(),
        inDoubtByAcquirer,
        unreachableShards);
  }

  private ShardCall<ShardStatistics> requestStatistics(int shard) {
    return new ShardCall<>(
        shard,
        calls.callLeader(
            shard,
            GetShardStatistics.getDefaultInstance(),
            ShardStatistics.getDefaultInstance(),
            STATISTICS_TIMEOUT));
  }
}
