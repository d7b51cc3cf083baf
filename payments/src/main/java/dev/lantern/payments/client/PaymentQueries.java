package dev.lantern.payments.client;

import com.google.protobuf.Message;
import dev.lantern.common.runtime.Topology;
import dev.lantern.payments.ledger.BalanceSum;
import dev.lantern.payments.operation.KeyHash;
import dev.lantern.payments.operation.References;
import dev.lantern.payments.proto.Balance;
import dev.lantern.payments.proto.CustomerRecords;
import dev.lantern.payments.proto.EraseData;
import dev.lantern.payments.proto.EraseDataResponse;
import dev.lantern.payments.proto.FindOperation;
import dev.lantern.payments.proto.FindOperationResponse;
import dev.lantern.payments.proto.GetBalance;
import dev.lantern.payments.proto.ListCursor;
import dev.lantern.payments.proto.ListEntries;
import dev.lantern.payments.proto.ListOperations;
import dev.lantern.payments.proto.Operation;
import dev.lantern.payments.proto.OperationKind;
import dev.lantern.payments.proto.OperationPage;
import dev.lantern.payments.proto.ReadCustomer;
import dev.lantern.payments.proto.ReadOperations;
import dev.lantern.payments.proto.WatchOperation;
import dev.lantern.payments.proto.WatchOperationResponse;
import dev.lantern.replication.gateway.ArchiveBarrier;
import dev.lantern.replication.gateway.ShardClient;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Reads from the payment shards' leaders, on one event loop. For each call exactly one of the two
 * callbacks runs. A read of all shards fails as a whole, so that it never omits a shard silently.
 */
public final class PaymentQueries {
  private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(4);
  private static final long WATCH_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(30);

  private final ShardClient shardClient;
  private final PageQueue pages;
  private final TermConfirmer terms;
  private final int paymentShardCount;
  private final KeyHash keyHash = new KeyHash();

  public PaymentQueries(ShardClient shardClient, Topology topology) {
    this.shardClient = shardClient;
    this.pages = new PageQueue(shardClient.getScheduler());
    this.terms = new TermConfirmer(shardClient);
    this.paymentShardCount = topology.getPaymentShardCount();
  }

  public CvcClient createCvcClient() {
    return new CvcClient(shardClient, paymentShardCount);
  }

  /** Runs {@code onOver} when the operation is no longer pending, or after half a minute. */
  public void watchOperation(long reference, Runnable onOver) {
    int shard = References.getShard(reference);
    if (shard < 1 || shard > paymentShardCount) {
      onOver.run();
      return;
    }
    shardClient.call(
        shard,
        WatchOperation.newBuilder().setReference(reference).build(),
        WatchOperationResponse.getDefaultInstance(),
        WATCH_TIMEOUT_NANOS,
        _ -> onOver.run(),
        onOver);
  }

  /** Finds an operation. A query with a merchant other than 0 finds only that merchant's. */
  public void findOperation(
      FindOperation query, Consumer<FindOperationResponse> onResponse, Runnable onTimeout) {
    if (query.getReference() != 0) {
      findInShard(References.getShard(query.getReference()), query, onResponse, onTimeout);
      return;
    }
    long hash = keyHash.hashKey(query.getMerchant(), query.getIdempotencyKey());
    findInShard(
        KeyHash.getShard(hash, paymentShardCount),
        query,
        response -> {
          Operation found = response.getView().getOperation();
          if (found.getKind() == OperationKind.KEY_CLAIM) {
            int shard = References.getShard(found.getPaymentReference());
            findInShard(shard, query, onResponse, onTimeout);
          } else {
            onResponse.accept(response);
          }
        },
        onTimeout);
  }

  /**
   * Returns one page of one listing, or of several event listings. Every shard offers a page of
   * entries, and only the records of those that remain after the merge are read.
   *
   * <p>Any item of the page may become a cursor, so no shard may later add an entry before it. A
   * shard whose journal time has not passed the page's newest item commits a later time, and lists
   * again. The same holds for {@code query}'s {@code min_journal_time_ms}, even on an empty page.
   */
  public void listOperations(
      ListOperations query, Consumer<OperationPage> onPage, Runnable onTimeout) {
    listFinalEntries(query, entries -> readPage(query, entries, onPage, onTimeout), onTimeout);
  }

  /**
   * Returns {@code query} with an upper bound that includes each of its committed entries, and
   * below which no shard can add one. Reads within that bound agree, however many requests they
   * take.
   */
  public void restrictToFinalEntries(
      ListOperations query, Consumer<ListOperations> onQuery, Runnable onTimeout) {
    listFinalEntries(
        query.toBuilder().setOldestFirst(false).setLimit(1).build(),
        entries -> {
          long newestTimeMs = entries.stream().mapToLong(ListCursor::getTimeMs).max().orElse(-1);
          onQuery.accept(restrictEndTime(query, newestTimeMs + 1));
        },
        onTimeout);
  }

  private void listFinalEntries(
      ListOperations query, Consumer<List<ListCursor>> onEntries, Runnable onTimeout) {
    callShards(
        query.getMerchant(),
        addressAllShards(query.toBuilder().clearMinJournalTimeMs().build()),
        ListEntries.getDefaultInstance(),
        lists ->
            callShards(
                query.getMerchant(),
                createFinalQueries(query, lists),
                ListEntries.getDefaultInstance(),
                finalLists ->
                    onEntries.accept(
                        mergeEntries(Stream.concat(lists.stream(), finalLists.stream()))),
                onTimeout),
        onTimeout);
  }

  /**
   * Returns the page that {@code query} takes from {@code entries}, which a confirmed read has
   * listed, in any order. Large objects make it end before its limit, after at least one.
   */
  public void readPage(
      ListOperations query,
      List<ListCursor> entries,
      Consumer<OperationPage> onPage,
      Runnable onTimeout) {
    PageAssembler assembler = new PageAssembler(query, entries);
    Map<Integer, ReadOperations> reads = assembler.createReads();
    if (reads.isEmpty()) {
      onPage.accept(assembler.mergeParts(List.of()));
      return;
    }
    pages.submitPage(
        query.getMerchant(),
        releasePage ->
            callShards(
                query.getMerchant(),
                reads,
                OperationPage.getDefaultInstance(),
                parts -> {
                  releasePage.run();
                  onPage.accept(assembler.mergeParts(parts));
                },
                () -> {
                  releasePage.run();
                  onTimeout.run();
                }),
        onTimeout);
  }

  public void readCustomer(
      ReadCustomer query, Consumer<CustomerRecords> onRecords, Runnable onTimeout) {
    int shard = References.getShard(query.getReference());
    CustomerRecords notFound = CustomerRecords.getDefaultInstance();
    if (shard < 1 || shard > paymentShardCount) {
      onRecords.accept(notFound);
    } else {
      shardClient.callForMerchant(
          query.getMerchant(), shard, query, notFound, TIMEOUT_NANOS, onRecords, onTimeout);
    }
  }

  public void eraseData(
      int shard, EraseData request, Consumer<EraseDataResponse> onErased, Runnable onTimeout) {
    shardClient.callForMerchant(
        request.getMerchant(),
        shard,
        request,
        EraseDataResponse.getDefaultInstance(),
        TIMEOUT_NANOS,
        onErased,
        onTimeout);
  }

  /** Completes once every payment shard has passed the {@link ArchiveBarrier}. */
  public CompletableFuture<Void> awaitArchive() {
    return CompletableFuture.allOf(
        IntStream.rangeClosed(1, paymentShardCount)
            .mapToObj(shard -> ArchiveBarrier.awaitShard(shardClient, shard))
            .toArray(CompletableFuture<?>[]::new));
  }

  /** Passes the term that leads {@code shard} after this call to {@code onTerm}; 0 on a timeout. */
  public void confirmTerm(int shard, LongConsumer onTerm) {
    terms.confirmTerm(shard, onTerm);
  }

  public void getBalance(int merchant, Consumer<Balance> onBalance, Runnable onTimeout) {
    callShards(
        merchant,
        addressAllShards(GetBalance.newBuilder().setMerchant(merchant).build()),
        Balance.getDefaultInstance(),
        balances -> {
          BalanceSum sum = new BalanceSum();
          balances.forEach(sum::addBalance);
          onBalance.accept(sum.toBalance());
        },
        onTimeout);
  }

  /** Returns the second query for each shard that needs one; {@code lists} starts with shard 1. */
  private static Map<Integer, ListOperations> createFinalQueries(
      ListOperations query, List<ListEntries> lists) {
    OptionalLong newestTimeMs =
        new PageAssembler(query, mergeEntries(lists.stream())).findNewestTimeMs();
    Map<Integer, ListOperations> queriesByShard = new TreeMap<>();
    long endTimeMs = Math.max(newestTimeMs.orElse(-1) + 1, query.getMinJournalTimeMs());
    ListOperations.Builder finalQuery =
        restrictEndTime(query, endTimeMs).toBuilder().setMinJournalTimeMs(endTimeMs);
    for (int shard = 1; shard <= lists.size(); shard++) {
      ListEntries list = lists.get(shard - 1);
      if (list.hasJournalTimeMs() && list.getJournalTimeMs() < endTimeMs) {
        queriesByShard.put(shard, finalQuery.build());
      }
    }
    return queriesByShard;
  }

  private static ListOperations restrictEndTime(ListOperations query, long endTimeMs) {
    return query.hasOlderThan() && query.getOlderThan().getTimeMs() < endTimeMs
        ? query
        : query.toBuilder().setOlderThan(ListCursor.newBuilder().setTimeMs(endTimeMs)).build();
  }

  private static List<ListCursor> mergeEntries(Stream<ListEntries> lists) {
    return lists.flatMap(list -> list.getEntriesList().stream()).distinct().toList();
  }

  private void findInShard(
      int shard,
      FindOperation query,
      Consumer<FindOperationResponse> onResponse,
      Runnable onTimeout) {
    FindOperationResponse notFound = FindOperationResponse.getDefaultInstance();
    if (shard < 1 || shard > paymentShardCount) {
      onResponse.accept(notFound);
    } else {
      shardClient.callForMerchant(
          query.getMerchant(), shard, query, notFound, TIMEOUT_NANOS, onResponse, onTimeout);
    }
  }

  private Map<Integer, Message> addressAllShards(Message request) {
    Map<Integer, Message> requests = new TreeMap<>();
    for (int shard = 1; shard <= paymentShardCount; shard++) {
      requests.put(shard, request);
    }
    return requests;
  }

  /** Passes the responses on in the order of their shards. */
  public <R extends Message> void callShards(
      int merchant,
      Map<Integer, ? extends Message> requestsByShard,
      R prototype,
      Consumer<List<R>> onResponses,
      Runnable onTimeout) {
    Map<Integer, Optional<R>> results = new TreeMap<>();
    Runnable finishIfComplete =
        () -> {
          if (results.size() < requestsByShard.size()) {
            return;
          }
          if (results.containsValue(Optional.empty())) {
            onTimeout.run();
          } else {
            onResponses.accept(results.values().stream().flatMap(Optional::stream).toList());
          }
        };
    BiConsumer<Integer, Optional<R>> addResult =
        (shard, result) -> {
          results.put(shard, result);
          finishIfComplete.run();
        };
    if (requestsByShard.isEmpty()) {
      finishIfComplete.run();
    }
    requestsByShard.forEach((shard, request) ->
        shardClient.callForMerchant(
            merchant,
            shard,
            request,
            prototype,
            TIMEOUT_NANOS,
            response -> addResult.accept(shard, Optional.of(response)),
            () -> addResult.accept(shard, Optional.empty())));
  }
}
